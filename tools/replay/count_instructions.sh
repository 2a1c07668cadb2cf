#!/usr/bin/env bash
# Prints the instructions that the workers run per transaction, in all and in the costliest functions.
# The arguments are those of tideline-replay. The profile stays in build/replay.callgrind.
set -euo pipefail
build_directory=$(dirname "$0")/../../build
profile=$build_directory/replay.callgrind

# A quarter of the default cluster, with the same load on each shard and worker.
transaction_count=$(valgrind --quiet --tool=callgrind --instr-atstart=no --collect-atstart=no \
  --callgrind-out-file="$profile" "${REPLAY_PROGRAM:-$build_directory/tideline-replay}" \
  --shards 15 --workers 1 --rate 250000 --duration 0.15 "$@" | awk '$1 == "transactions" { print $2 }')
# Callgrind lists a function once for each file that has code inlined into it.
callgrind_annotate --threshold=100 --auto=no --show-percs=no "$profile" | awk -v count="$transaction_count" '
  $1 ~ /^[0-9,]+$/ {
    cost = $1
    gsub(",", "", cost)
    sub(/^ *[0-9,]+ +([^:]*:)?/, "")
    sub(/ \[[^[]*\]$/, "")
    gsub(/tideline::|\(anonymous namespace\)::/, "")
    costs[substr($0, 1, 140)] += cost
  }
  END { for (name in costs) if (costs[name] >= 20 * count) printf "%8.0f %s\n", costs[name] / count, name }' |
  sort --reverse --numeric-sort
