#!/usr/bin/env bash
# Succeeds if a seed fails with the planted bug, and passes without it.
# usage: check_planted_bug.sh SIMULATOR BUG
set -euo pipefail
simulator=$1
bug=$2

output=$("$simulator" --bug "$bug" --count 3000 --jobs 2 --max-failures 1 2>&1 || true)
echo "$output"
[[ $output =~ replay:[^$'\n']*\ --bug\ $bug\ --seed\ ([0-9]+) ]]
"$simulator" --seed "${BASH_REMATCH[1]}"
