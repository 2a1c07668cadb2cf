"""scripts/summarize_failures.py names the failed tests of a real CTest run, within a bounded size."""

import subprocess
import sys
from pathlib import Path

SCRIPT = Path(__file__).resolve().parents[2] / "scripts" / "summarize_failures.py"


def run_ctest(directory, commands):
    lines = [f'add_test({name} sh -c "{command}")\n' for name, command in commands.items()]
    (directory / "CTestTestfile.cmake").write_text("".join(lines))
    with (directory / "test").open("w") as log_file:
        subprocess.run(["ctest", "--output-junit", directory / "test.xml"], cwd=directory, stdout=log_file)


def summarize_steps(directory, *steps):
    return subprocess.check_output([sys.executable, SCRIPT, directory, *steps], text=True)


def test_names_failed_tests_and_steps_without_tests(tmp_path):
    run_ctest(tmp_path, {"passes": "true", "exits": "echo wrong sum; false", "crashes": "kill -KILL $$"})
    (tmp_path / "lint").write_bytes(b"\xff unused variable\n")
    summary = summarize_steps(tmp_path, "lint", "test")
    assert "output of exits\nwrong sum\n" in summary
    assert "unused variable" in summary
    assert summary.endswith("Failures: 3\nmake lint\nexits\ncrashes\n")


def test_keeps_the_end_of_long_outputs(tmp_path):
    run_ctest(tmp_path, {f"test_{index}_{'x' * 200}": "seq 9999; false" for index in range(30)})
    summary = summarize_steps(tmp_path, "test")
    assert "\n9999\n" in summary
    assert "Failures: 30\n" in summary
    assert len(summary) < 9000
