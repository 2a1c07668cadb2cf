"""Runs the named code blocks of docs/api.md and docs/clients.md, and the wallet example."""

import os
import re
import shlex
import shutil
import subprocess
import sys
from pathlib import Path

from local_cluster import BUILD_DIRECTORY, SOURCE_DIRECTORY, LocalCluster
from reflection_client import call_method

BLOCKS: dict[str, str] = {
    name: text
    for page in ("api.md", "clients.md")
    for name, text in re.findall(
        r"^```\w+ name=(\S+)\n(.*?)^```", (SOURCE_DIRECTORY / "docs" / page).read_text(), re.M | re.S
    )
}


def run_program(*command: str | Path, directory: Path = SOURCE_DIRECTORY, **variables: str | Path) -> str:
    """Run `command` as a user would, without the source tree on PYTHONPATH, and return its output."""
    environment = (
        os.environ | {"PYTHONPATH": "", "PATH": f"{BUILD_DIRECTORY}:{os.environ['PATH']}"} | variables
    )
    process = subprocess.run(command, cwd=directory, env=environment, capture_output=True, text=True)
    assert process.returncode == 0, process.stdout + process.stderr
    return process.stdout


def test_commands(cluster: LocalCluster) -> None:
    output = run_program(
        "sh", "-ec", BLOCKS["commands"], DIR=cluster.directory, ENDPOINT=cluster.endpoints[0]
    )
    assert output == BLOCKS["commands-output"]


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
    for name in ("CMakeLists.txt", "payments.cc"):
        (tmp_path / name).write_text(BLOCKS[name])
    run_program("cmake", "--install", BUILD_DIRECTORY / "src/client", "--prefix", tmp_path / "prefix")
    run_program(
        "cmake", "-B", "build", "-G", "Ninja", f"-DCMAKE_PREFIX_PATH={tmp_path}/prefix", directory=tmp_path
    )
    run_program("cmake", "--build", tmp_path / "build")
    assert run_program(tmp_path / "build/payments", *cluster.endpoints) == BLOCKS["payments.cc-output"]


def test_installed_python_package(cluster: LocalCluster, tmp_path: Path) -> None:
    # pip writes build files beside the sources, so it gets a copy.
    shutil.copytree(SOURCE_DIRECTORY / "python", tmp_path / "python")
    run_program("sh", "-ec", BLOCKS["install-python"], directory=tmp_path, VENV=tmp_path / "venv")
    python = tmp_path / "venv/bin/python"
    (tmp_path / "payments.py").write_text(BLOCKS["payments.py"])
    assert (
        run_program(python, "payments.py", *cluster.endpoints, directory=tmp_path)
        == BLOCKS["payments.py-output"]
    )
    run_program(python, "-m", "mypy", "--strict", "payments.py", directory=tmp_path)


def test_wallet_example(cluster: LocalCluster) -> None:
    expected = (SOURCE_DIRECTORY / "examples/wallet/expected_output.txt").read_text()
    # The second run resends every request id.
    for _ in range(2):
        assert run_program(BUILD_DIRECTORY / "wallet-example", *cluster.endpoints) == expected
