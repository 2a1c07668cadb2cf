"""Runs the reproduction of each known issue as an expected failure. See docs/contributing/testing.md."""

import concurrent.futures
import os
import re
import shutil
import subprocess
import sys
import tempfile
import tomllib
from pathlib import Path

import pytest
import supervisor

DIRECTORY = Path(__file__).resolve().parent
SOURCE_DIRECTORY = DIRECTORY.parents[1]
TABLE = tomllib.loads((DIRECTORY / "known_issues.toml").read_text())
SCRIPTS_BY_ISSUE = TABLE["scripts"] | TABLE["limits"]
TIMEOUT_SECONDS = 180
# The largest reproduction writes less than half of this.
MIN_FREE_DISK_BYTES = 8 << 30
MEMORY_BYTES_PER_SCRIPT = 3 << 30
CORES_PER_SCRIPT = 2
# A script may miss a fault that depends on timing, so only this many runs without it show a fix.
MAX_RUN_COUNT = 3


def run_supervised(arguments, timeout_seconds=TIMEOUT_SECONDS):
    command = [
        sys.executable,
        "-B",
        supervisor.__file__,
        str(timeout_seconds),
        sys.executable,
        "-B",
        *arguments,
    ]
    return subprocess.run(
        command,
        cwd=SOURCE_DIRECTORY,
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        errors="replace",
    )


def parse_verdict(run):
    verdicts = re.findall(r"^(FAULT|ok|ERROR): (.*)", run.stdout, re.M)
    return verdicts[0] if verdicts else (None, f"no verdict, exit status {run.returncode}")


def run_script(path):
    """Return the first run whose verdict is not "ok", or the last one."""
    for _ in range(MAX_RUN_COUNT):
        run = run_supervised([path])
        if parse_verdict(run)[0] != "ok":
            break
    return run


@pytest.fixture(scope="session")
def script_runs(request):
    """Starts the scripts of all selected tests in parallel, and maps each name to the future of its run."""
    if shutil.disk_usage(tempfile.gettempdir()).free < MIN_FREE_DISK_BYTES:
        pytest.skip(f"{tempfile.gettempdir()} has less than {MIN_FREE_DISK_BYTES >> 30} GiB free")
    memory_bytes = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
    job_count = min(len(os.sched_getaffinity(0)) // CORES_PER_SCRIPT, memory_bytes // MEMORY_BYTES_PER_SCRIPT)
    executor = concurrent.futures.ThreadPoolExecutor(max(1, job_count))
    scripts = [
        item.callspec.params["script"] for item in request.session.items if "script" in item.fixturenames
    ]
    yield {script: executor.submit(run_script, DIRECTORY / f"{script}.py") for script in scripts}
    executor.shutdown(cancel_futures=True)


@pytest.mark.xfail(raises=pytest.xfail.Exception, strict=True, reason="if it is fixed, remove the issue")
@pytest.mark.parametrize(
    "script",
    [pytest.param(name, id=f"{issue}-{name}") for issue, names in SCRIPTS_BY_ISSUE.items() for name in names],
)
def test_promise_holds(script, script_runs):
    run = script_runs[script].result()
    print(run.stdout)
    verdict, description = parse_verdict(run)
    if verdict == "FAULT":
        pytest.xfail(description)
    if verdict != "ok":
        # Python exits with 1 if it cannot load the harness, and the harness with 3 for a defective script.
        assert run.returncode not in (1, 3), f"{script}.py is defective: {description}"
        pytest.skip(f"{script}: {description}")


@pytest.mark.parametrize("passing_run_count, verdict", [(MAX_RUN_COUNT - 1, "FAULT"), (MAX_RUN_COUNT, "ok")])
def test_only_repeated_passes_show_a_fix(tmp_path, passing_run_count, verdict):
    path = tmp_path / "script.py"
    path.write_text(f"""
with open(__file__ + ".runs", "a") as runs:
    print("ok: passed" if runs.tell() < {passing_run_count} else "FAULT: failed")
    runs.write("x")
""")
    assert parse_verdict(run_script(path))[0] == verdict


def test_manual_lists_the_issues_of_the_table():
    page = (SOURCE_DIRECTORY / "docs/reference/known-issues.md").read_text()
    rows = [line.strip("|").split("|") for line in page.splitlines() if re.match(r"\| \d", line)]
    issues = {*TABLE["scripts"], *TABLE["scenarios"], *TABLE["python_tests"]}
    assert [row[0].strip() for row in rows] == sorted(issues, key=int)
    for row in rows:
        assert len(row) == 4 and all(map(str.strip, row)), "expected a trigger, an effect and a workaround"


def test_table_lists_every_script_once():
    assert all(SCRIPTS_BY_ISSUE.values())
    scripts = [
        path.stem for path in DIRECTORY.glob("*.py") if re.search(r"^Expected: ", path.read_text(), re.M)
    ]
    assert sorted(sum(SCRIPTS_BY_ISSUE.values(), [])) == sorted(scripts)


def test_scenarios_of_the_table_exist():
    source = "".join(path.read_text() for path in SOURCE_DIRECTORY.glob("tests/*/*.cc"))
    for name in sum(TABLE["scenarios"].values(), []):
        assert re.search(rf"^TEST(_F)?\({name.replace('.', ', ')}\)", source, re.M), name


def test_python_tests_of_the_table_exist():
    source = "".join(path.read_text() for path in SOURCE_DIRECTORY.glob("tests/*/test_*.py"))
    for name in sum(TABLE["python_tests"].values(), []):
        assert f"def {name}(" in source


def test_supervisor_removes_daemons_and_files():
    source = """
import os, subprocess, tempfile
daemon = subprocess.Popen(["sleep", "600"], start_new_session=True)
print(daemon.pid, tempfile.mkdtemp(), flush=True)
os._exit(7)
"""
    run = run_supervised(["-c", source])
    pid, directory = run.stdout.split()
    assert run.returncode == 7
    assert not Path("/proc", pid).exists()
    assert not Path(directory).exists()


def test_supervisor_enforces_the_timeout():
    assert (
        run_supervised(["-c", "import signal; signal.pause()"], 0.1).returncode == supervisor.TIMEOUT_STATUS
    )
