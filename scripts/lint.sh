#!/usr/bin/env bash
# Runs every linter on the tracked files, and fails if any of them does.
set -uo pipefail
build_directory=${1:?usage: lint.sh BUILD_DIRECTORY JOB_COUNT}
job_count=${2:?usage: lint.sh BUILD_DIRECTORY JOB_COUNT}
failed_linters=()

# run_linter 'PATTERN...' [XARGS_OPTION...] COMMAND...
run_linter() {
  local patterns
  read -ra patterns <<<"$1"
  echo "lint: ${*:2}"
  git ls-files -z -- "${patterns[@]}" | xargs --null --no-run-if-empty "${@:2}" || failed_linters+=("${*:2}")
}

run_linter '*.cc *.h' clang-format --dry-run --Werror
run_linter '*.cc *.h' scripts/check_definitions.py
run_linter '*.sh .ci/run packaging/postinst' shellcheck
run_linter '*.py' flake8
run_linter ':(glob)python/tideline/*.py :(glob)examples/**/*.py scripts/*.py' mypy --config-file python/pyproject.toml
run_linter '*.cc' scripts/run_clang_tidy.py --build-directory "$build_directory" --jobs "$job_count"
scripts/lint-clients.sh || failed_linters+=(scripts/lint-clients.sh)

((${#failed_linters[@]} == 0)) && exit 0
printf 'lint failed: %s\n' "${failed_linters[@]}" >&2
exit 1
