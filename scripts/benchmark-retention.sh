#!/usr/bin/env bash
# Runs the benchmark on a local cluster with a retention of request ids and of the history. Every 30 s, it prints the
# nodes' tables, logs and resident memory in MiB. The benchmark's own output goes to OUTPUT_FILE.
# usage: benchmark-retention.sh PROGRAM RETENTION OUTPUT_FILE BENCH_ARGUMENT...
set -euo pipefail
program=$1 retention=$2 output_file=$3
shift 3
directory=$(mktemp --directory)
trap '"$program" cluster down --force --dir "$directory/cluster" >/dev/null; rm -r "$directory"' EXIT

sum_file_sizes() {
  # Files may vanish during the walk.
  { find "$directory" -type f -path "$1" -printf '%s\n' 2>/dev/null || true; } | awk '{ sum += $1 } END { print int(sum / 2^20) }'
}

"$program" cluster up --dir "$directory/cluster" >/dev/null
"$program" retention set --request-ids "$retention" --history "h/=$retention" --confirm --dir "$directory/cluster" >/dev/null
"$program" bench "$@" --dir "$directory/cluster" >"$output_file" 2>&1 &
benchmark_id=$!
echo "second tables logs memory"
while sleep 30 && kill -0 $benchmark_id 2>/dev/null; do
  memory=$(pgrep --full --delimiter , -- "server .*$directory/" | xargs ps -o rss= --pid | awk '{ sum += $1 } END { print int(sum / 2^10) }')
  echo "$SECONDS $(sum_file_sizes '*.sst') $(sum_file_sizes '*/data/log/*') $memory"
done
wait $benchmark_id
