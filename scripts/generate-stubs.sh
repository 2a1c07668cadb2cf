#!/usr/bin/env bash
# Regenerates the committed Python and Go code of the API. The other languages generate theirs when they build.
# usage: generate-stubs.sh [OUTPUT_DIRECTORY], which is the root of the repository by default.
set -euo pipefail
source_directory=$(dirname "$0")/..
output_directory=${1:-$source_directory}
proto_files=(tideline/v1/{tideline,feed}.proto)
go_module=tideline.example/tideline

mkdir --parents "$output_directory"/{python,clients/go}
protoc --proto_path="$source_directory/proto" "${proto_files[@]}" \
  --python_out="$output_directory/python" --pyi_out="$output_directory/python"
# The descriptor has no comments, so editing one does not outdate the Go code.
protoc --proto_path="$source_directory/proto" "${proto_files[@]}" --descriptor_set_out=/dev/stdout |
  protoc --descriptor_set_in=/dev/stdin "${proto_files[@]}" \
    --go_out="$output_directory/clients/go" --go_opt=module=$go_module \
    --go-grpc_out="$output_directory/clients/go" --go-grpc_opt=module=$go_module
