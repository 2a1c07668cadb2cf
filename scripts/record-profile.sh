#!/usr/bin/env bash
# Usage: record-profile.sh BUILD_DIRECTORY JOB_COUNT
# Runs the instrumented tideline-replay of BUILD_DIRECTORY on a mix of workloads, which records the compiler's profile.
set -euo pipefail

xargs --max-lines=1 --max-procs="$2" "$1/tideline-replay" --directory "$1" --shards 15 --workers 1 --seed 7 \
  >/dev/null <<'END'
payments --accounts 4000000 --rate 250000 --duration 1.5
payments --accounts 1000000 --rate 20000 --tick 0.6
transfers --accounts 50000 --rate 80000
opaque --accounts 1000000 --rate 50000
limits --accounts 1000000 --rate 50000
chain --accounts 1000000 --rate 50000
zipf --accounts 1000000 --rate 30000
merchant --accounts 1000000 --rate 50000
local-reads --accounts 1000000 --rate 50000
END
