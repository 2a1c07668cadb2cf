#!/usr/bin/env bash
# Runs the `sh` code blocks of a Markdown page as one script, in a temporary directory in which the program is
# both build/tideline and on PATH. Blocks that install software or need systemd are tagged `bash`, and not run.
set -euo pipefail
program=$(realpath "${1:?usage: run_shell_examples.sh PROGRAM PAGE}")
page=${2:?usage: run_shell_examples.sh PROGRAM PAGE}

script=$(awk '/^```/ { is_example = ($0 == "```sh"); next } is_example' "$page")
if [[ -z $script ]]; then
  echo "$page has no sh code block" >&2
  exit 1
fi

work_directory=$(mktemp --directory)
clean_up() {
  find "$work_directory" -name local-cluster -execdir "$program" cluster down --force --dir . ';'
  rm -rf "$work_directory"
}
trap clean_up EXIT

cd "$work_directory"
mkdir build
ln -s "$program" build/tideline
PATH=$work_directory/build:$PATH bash -euxo pipefail -c "$script"
