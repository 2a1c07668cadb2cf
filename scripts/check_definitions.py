#!/usr/bin/env python3
"""Fails if two C++ files define a type with the same qualified name.

Neither the compiler nor the linker reports that. The linker keeps one copy of each inline member function,
such as an implicit destructor, and runs it on the objects of both types.

It relies on the layout of clang-format: a definition at namespace scope starts in the first column.
"""

import argparse
import re
import sys
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

NAMESPACE_START = re.compile(r"(?:inline )?namespace (?:([\w:]+) )?\{$")
NAMESPACE_END = "}  // namespace"
# clang-format omits the comment at the end of a namespace with one line.
SHORT_NAMESPACE_END = re.compile(r"^(namespace .*\{\n.*\n)\}$", re.MULTILINE)
ATTRIBUTE = re.compile(r"(?:\[\[.*?\]\]|alignas\(.*?\)|__attribute__\(\(.*?\)\)) ")
TYPE_DEFINITION = re.compile(r"(?:struct|class|union|enum class|enum) ([\w:]+)(?: final)?(?: \{| :|$)")


def list_type_names(source: str) -> Iterator[str]:
    """Yields the qualified names of the types that `source` defines outside unnamed namespaces."""
    namespaces: list[str | None] = []
    for line in SHORT_NAMESPACE_END.sub(rf"\1{NAMESPACE_END}", source).splitlines():
        if match := NAMESPACE_START.match(line):
            namespaces.append(match[1])
        elif line.startswith(NAMESPACE_END) and namespaces:
            namespaces.pop()
        elif (match := TYPE_DEFINITION.match(ATTRIBUTE.sub("", line))) and None not in namespaces:
            yield "::".join([*filter(None, namespaces), match[1]])


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("files", nargs="+", type=Path)
    files_by_name: defaultdict[str, set[str]] = defaultdict(set)
    for file in parser.parse_args().files:
        for name in list_type_names(file.read_text()):
            files_by_name[name].add(str(file))
    conflicts = {name: files for name, files in files_by_name.items() if len(files) > 1}
    for name, files in sorted(conflicts.items()):
        print(f"{name} is defined in {' and '.join(sorted(files))}", file=sys.stderr)
    return 1 if conflicts else 0


if __name__ == "__main__":
    sys.exit(main())
