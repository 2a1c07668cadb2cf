#!/usr/bin/env bash
# Runs the format checks, linters and type checks of the libraries in clients/, and fails if any of them does.
# usage: lint-clients.sh [go|typescript|java]
set -euo pipefail
cd "$(dirname "$0")/.."
source_directory=$PWD
temporary_directory=$(mktemp --directory)
trap 'rm -rf "$temporary_directory"' EXIT

lint_go() {
  gofmt -d clients/go tests/conformance/drivers/go | diff /dev/null -
  export GO111MODULE=off GOPATH=$temporary_directory:/usr/share/gocode
  mkdir --parents "$temporary_directory/src/tideline.example"
  cd "$temporary_directory/src/tideline.example"
  cp --recursive "$source_directory/clients/go" tideline
  cp --recursive "$source_directory/tests/conformance/drivers/go" driver
  go vet ./...
  go-staticcheck ./...
}

lint_typescript() {
  cd clients/typescript
  npm ci --prefer-offline --no-audit --no-fund --ignore-scripts
  npm run --silent build
  npx tsc --noEmit --strict --module node16 --rootDir examples --types node examples/wallet/*.mts
  npx biome ci --error-on-warnings . "$source_directory/tests/conformance/drivers/typescript"
}

lint_java() {
  git ls-files -z '*.java' | xargs --null clang-format --dry-run --Werror
  local classes=$temporary_directory/classes directory class_path
  class_path=$(printf '/usr/share/java/%s.jar:' protobuf grpc-{api,context} gson junit4)$classes
  mkdir "$classes"
  protoc --proto_path=proto --java_out="$temporary_directory" tideline/v1/{tideline,feed}.proto
  javac -d "$classes" -cp "$class_path" "$temporary_directory"/tideline/v1/*.java
  for directory in clients/java/{src/{main,test}/java/tideline/client,examples/wallet} tests/conformance/drivers/java; do
    # Debian's jars name optional jars and annotations that are not on the class path.
    javac -d "$classes" -cp "$class_path" -Werror -Xlint:all,-path,-classfile -Xdoclint:all,-missing "$directory"/*.java
    ecj -17 -proc:none -d none -cp "$class_path" -failOnWarning -warn:+unusedArgument,unusedThrown,over-ann,syncOverride "$directory"
  done
}

case ${1:-all} in
  go) lint_go ;;
  typescript) lint_typescript ;;
  java) lint_java ;;
  *)
    scripts/install-packages.sh scripts/debian-client-packages.txt
    xargs --verbose --max-args=1 --max-procs=3 scripts/lint-clients.sh <<<'go typescript java'
    ;;
esac
