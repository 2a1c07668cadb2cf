#!/usr/bin/env bash
# Runs `payments` on a local cluster once for each RATE, and writes RUN.json and RUN.md to OUTPUT_DIRECTORY.
# A rate with the suffix "p" also gets a CPU profile, which disturbs its latencies. TIDELINE has trace.patch.
set -euo pipefail
(($# >= 5)) || { echo "usage: $0 TIDELINE OUTPUT_DIRECTORY ACCOUNT_COUNT SECONDS RATE..." >&2; exit 2; }
tideline=$1 output_directory=$2 account_count=$3 duration_s=$4
script_directory=$(dirname "$0")
cluster_directory=$(mktemp --directory)
TIDELINE_TRACE_DIRECTORY=$(mktemp --directory --tmpdir=/dev/shm)
export TIDELINE_TRACE_DIRECTORY
trap '"$tideline" cluster down --dir "$cluster_directory"; rm -r "$cluster_directory" "$TIDELINE_TRACE_DIRECTORY"' EXIT
mkdir -p "$output_directory"
"$tideline" cluster up --dir "$cluster_directory"

run_index=0
for rate in "${@:5}"; do
  run=$output_directory/$((++run_index))-$rate
  load_option=()
  ((run_index == 1)) || load_option=(--skip-load)
  : >"$run.log"
  "$tideline" bench payments --dir "$cluster_directory" --accounts "$account_count" --rate "${rate%p}" \
    --warm-up 5 --duration "$((duration_s + 4))" "${load_option[@]}" --json "$run.json" >"$run.log" 2>&1 &
  bench_pid=$!
  # The benchmark prints a line for each second of traffic.
  until grep -qE '^ *5 ?s? ' "$run.log"; do
    kill -0 "$bench_pid"
    sleep 0.1
  done
  if [[ $rate == *p ]]; then
    perf record --quiet --all-cpus --freq 499 --output "$cluster_directory/perf.data" -- sleep "$duration_s" &
  fi
  "$script_directory/record_machine.py" --trace-directory "$TIDELINE_TRACE_DIRECTORY" \
    --duration "$duration_s" --output "$cluster_directory/record"
  wait "$bench_pid"
  wait
  "$script_directory/follow_requests.py" --config "$cluster_directory/cluster.toml" --output "$run.paths.json.gz" \
    "$cluster_directory/record"
  "$script_directory/print_tables.py" "$run.paths.json.gz" >"$run.md"
  if [[ $rate == *p ]]; then
    "$script_directory/print_profile.py" "$tideline" "$cluster_directory/perf.data" >>"$run.md"
  fi
done
