"""Runs the named code blocks of the pages about the API, and the wallet example."""

import os
import shlex
import shutil
import subprocess
import sys
from pathlib import Path

import pytest
from documentation import BLOCKS
from local_cluster import BUILD_DIRECTORY, SOURCE_DIRECTORY, LocalCluster
from reflection_client import call_method


def run_program(*command: str | Path, directory: Path = SOURCE_DIRECTORY, **variables: str | Path) -> str:
    """Run `command` as a user would, without the source tree on PYTHONPATH, and return its output."""
    environment = (
        os.environ | {"PYTHONPATH": "", "PATH": f"{BUILD_DIRECTORY}:{os.environ['PATH']}"} | variables
    )
    process = subprocess.run(command, cwd=directory, env=environment, capture_output=True, text=True)
    assert process.returncode == 0, process.stdout + process.stderr
    return process.stdout


@pytest.mark.parametrize("name", ["commands", "execute-command", "snapshot-commands"])
def test_commands(cluster: LocalCluster, name: str) -> None:
    output = run_program("sh", "-ec", BLOCKS[name], DIR=cluster.directory, ENDPOINT=cluster.endpoints[0])
    assert output == BLOCKS[name + "-output"]


def test_generated_stubs(cluster: LocalCluster, tmp_path: Path) -> None:
    run_program("sh", "-ec", BLOCKS["generate-stubs"], STUBS=tmp_path)
    for _ in range(2):
        output = run_program(
            sys.executable, "-c", BLOCKS["stub-client"], *cluster.endpoints, directory=tmp_path
        )
        assert output == "COMMITTED\n"
    assert cluster.run_command("get", "carol", "balance") == "100\n"


def test_grpcurl_request_through_reflection(cluster: LocalCluster) -> None:
    """Debian does not package grpcurl, so the command itself runs too only where it is installed."""
    *_, request_json, _, method_path = shlex.split(BLOCKS["grpcurl"])
    assert '"outcome": "COMMITTED"' in call_method(cluster.endpoints[0], method_path, request_json)
    if shutil.which("grpcurl"):
        output = run_program("sh", "-ec", BLOCKS["grpcurl"], ENDPOINT=cluster.endpoints[0])
        assert '"outcome": "COMMITTED"' in output
    assert cluster.run_command("get", "dave", "balance") == "100\n"


def test_installed_cmake_package(cluster: LocalCluster, tmp_path: Path) -> None:
    programs = ("payments", "capture", "report")
    for name in programs:
        (tmp_path / f"{name}.cc").write_text(BLOCKS[f"{name}.cc"])
    (tmp_path / "CMakeLists.txt").write_text(
        BLOCKS["CMakeLists.txt"]
        + "".join(
            f"add_executable({name} {name}.cc)\ntarget_link_libraries({name} PRIVATE Tideline::client)\n"
            for name in programs[1:]
        )
    )
    run_program("cmake", "--install", BUILD_DIRECTORY / "src/client", "--prefix", tmp_path / "prefix")
    run_program(
        "cmake", "-B", "build", "-G", "Ninja", f"-DCMAKE_PREFIX_PATH={tmp_path}/prefix", directory=tmp_path
    )
    run_program("cmake", "--build", tmp_path / "build")
    for name in programs:
        assert run_program(tmp_path / "build" / name, *cluster.endpoints) == BLOCKS[f"{name}.cc-output"]


def test_installed_python_package(cluster: LocalCluster, tmp_path: Path) -> None:
    # pip writes build files beside the sources, so it gets a copy.
    shutil.copytree(SOURCE_DIRECTORY / "python", tmp_path / "python")
    run_program("sh", "-ec", BLOCKS["install-python"], directory=tmp_path, VENV=tmp_path / "venv")
    python = tmp_path / "venv/bin/python"
    names = ("payments.py", "report.py", "recipes.py")
    for name in names:
        (tmp_path / name).write_text(BLOCKS[name])
    # test_expressions.py runs the recipes.
    for name in names[:2]:
        assert run_program(python, name, *cluster.endpoints, directory=tmp_path) == BLOCKS[name + "-output"]
    run_program(python, "-m", "mypy", "--strict", *names, directory=tmp_path)


def test_wallet_example(cluster: LocalCluster) -> None:
    expected = (SOURCE_DIRECTORY / "examples/wallet/expected_output.txt").read_text()
    # The second run resends every request id.
    for _ in range(2):
        assert run_program(BUILD_DIRECTORY / "wallet-example", *cluster.endpoints) == expected
