#!/usr/bin/env python3
"""Runs clang-tidy on source files, and skips each file that has passed before with the same inputs.

The inputs are the version and configuration of clang-tidy, the compile command, and the content of every file
that the compiler reads. Paths count relative to the checkout, so all checkouts share the cache.
"""

import argparse
import concurrent.futures
import dataclasses
import functools
import hashlib
import json
import os
import shlex
import subprocess
import sys
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).resolve().parents[1]
CACHE_DIRECTORY = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache", "tideline", "clang-tidy")
CLANG_TIDY = ["clang-tidy", "--quiet", "--extra-arg=-w", "--extra-arg=-fno-caret-diagnostics"]


@dataclasses.dataclass(frozen=True)
class CompileCommand:
    directory: Path
    # Without `-o FILE`.
    arguments: list[str]


def read_compile_commands(build_directory: Path) -> dict[Path, list[CompileCommand]]:
    commands_by_source: dict[Path, list[CompileCommand]] = {}
    for entry in json.loads((build_directory / "compile_commands.json").read_text()):
        arguments = shlex.split(entry["command"])
        output_index = arguments.index("-o")
        del arguments[output_index : output_index + 2]
        command = CompileCommand(Path(entry["directory"]), arguments)
        commands_by_source.setdefault(Path(entry["file"]).resolve(), []).append(command)
    return commands_by_source


@functools.cache
def hash_file(path: Path) -> str:
    return hashlib.sha256(path.read_bytes()).hexdigest()


@functools.cache
def describe_configuration(directory: Path) -> str:
    return "".join(
        subprocess.check_output([*CLANG_TIDY, option], cwd=directory, text=True)
        for option in ("--version", "--dump-config")
    )


def list_dependencies(command: CompileCommand) -> list[Path]:
    make_rule = subprocess.check_output([*command.arguments, "-M"], cwd=command.directory, text=True)
    return [command.directory / path for path in shlex.split(make_rule.replace("\\\n", ""))[1:]]


def compute_cache_key(source: Path, commands: list[CompileCommand]) -> str:
    inputs = [*CLANG_TIDY, describe_configuration(source.parent)]
    for command in commands:
        lines = command.arguments + [f"{path} {hash_file(path)}" for path in list_dependencies(command)]
        inputs.append("\n".join(lines).replace(str(command.directory), "BUILD"))
    return hashlib.sha256("\n".join(inputs).replace(str(SOURCE_DIRECTORY), "").encode()).hexdigest()


def check_source(source: Path, commands: list[CompileCommand], build_directory: Path) -> bool:
    if not commands:
        print(f"{source}: no target of {build_directory} compiles this file", flush=True)
        return False
    cache_entry = CACHE_DIRECTORY / compute_cache_key(source, commands)
    if cache_entry.exists():
        return True
    run = subprocess.run([*CLANG_TIDY, "-p", build_directory, source], capture_output=True, text=True)
    if run.returncode != 0:
        print(f"{source}: exit status {run.returncode}\n{run.stdout}{run.stderr}", end="", flush=True)
        return False
    cache_entry.touch()
    return True


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build-directory", type=Path, default=Path("build"))
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("sources", type=Path, nargs="+")
    options = parser.parse_args()
    commands_by_source = read_compile_commands(options.build_directory)
    CACHE_DIRECTORY.mkdir(parents=True, exist_ok=True)
    with concurrent.futures.ThreadPoolExecutor(options.jobs) as executor:
        checks = [
            executor.submit(check_source, source, commands_by_source.get(source, []), options.build_directory)
            for source in (path.resolve() for path in options.sources)
        ]
    return 0 if all(check.result() for check in checks) else 1


if __name__ == "__main__":
    sys.exit(main())
