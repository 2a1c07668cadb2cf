#!/usr/bin/env bash
# Prints how many compilers to run at once: one per core, and at most one per 1.5 GiB of available memory.
set -euo pipefail
awk -v core_count="$(nproc)" '/^MemAvailable:/ {
  job_count = int($2 / (1536 * 1024))
  print (job_count < 1 ? 1 : job_count < core_count ? job_count : core_count)
}' /proc/meminfo
