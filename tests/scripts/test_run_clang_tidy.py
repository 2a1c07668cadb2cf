"""The cache of scripts/run_clang_tidy.py must never hide a finding."""

import json
import os
import subprocess
import sys
from pathlib import Path

import pytest

SCRIPT = Path(__file__).resolve().parents[2] / "scripts" / "run_clang_tidy.py"
CONFIGURATION = "{Checks: '-*,%s', WarningsAsErrors: '*', HeaderFilterRegex: '.*'}"
FINDING = "int* pointer = 0;\n"
SOURCE = f'#include "a.h"\ntypedef int Count;\n#ifdef WITH_FINDING\n{FINDING}#endif\n'


def write_project(directory, source=SOURCE, header="", flags="", check="modernize-use-nullptr"):
    (directory / "a.cc").write_text(source)
    (directory / "a.h").write_text(header)
    (directory / ".clang-tidy").write_text(CONFIGURATION % check)
    path = directory / "a.cc"
    entry = {"directory": str(directory), "file": str(path), "command": f"g++ {flags} -o a.o -c {path}"}
    (directory / "compile_commands.json").write_text(json.dumps([entry]))


def run_script(directory, source="a.cc"):
    return subprocess.run(
        [sys.executable, SCRIPT, "--build-directory", directory, directory / source],
        env={**os.environ, "XDG_CACHE_HOME": str(directory / "cache")},
        capture_output=True,
        text=True,
    )


def list_cache_entries(directory):
    return [(path, path.stat().st_mtime_ns) for path in directory.glob("cache/tideline/clang-tidy/*")]


def test_unchanged_file_is_checked_once(tmp_path):
    write_project(tmp_path)
    assert run_script(tmp_path).returncode == 0
    entries = list_cache_entries(tmp_path)
    assert len(entries) == 1
    assert run_script(tmp_path).returncode == 0
    assert list_cache_entries(tmp_path) == entries


@pytest.mark.parametrize(
    "change",
    [{"source": FINDING}, {"header": FINDING}, {"flags": "-DWITH_FINDING"}, {"check": "modernize-use-using"}],
)
def test_changed_input_is_checked_again_and_its_failure_is_not_cached(tmp_path, change):
    write_project(tmp_path)
    assert run_script(tmp_path).returncode == 0
    write_project(tmp_path, **change)
    for _ in range(2):
        run = run_script(tmp_path)
        assert run.returncode == 1
        assert "[modernize-use-" in run.stdout


def test_file_without_compile_command_fails(tmp_path):
    write_project(tmp_path)
    (tmp_path / "b.cc").touch()
    run = run_script(tmp_path, "b.cc")
    assert run.returncode == 1
    assert "b.cc: no target" in run.stdout
