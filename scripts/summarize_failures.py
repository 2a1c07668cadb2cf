#!/usr/bin/env python3
"""Prints why steps of .ci/run failed, in few enough bytes for a CI service that keeps only the end of a log.

For each step, LOG_DIRECTORY has its output in STEP, and CTest's JUnit report, if any, in STEP.xml.
"""

import argparse
from pathlib import Path
from xml.etree import ElementTree

MAX_OUTPUT_BYTES = 6000
MAX_OUTPUT_COUNT = 6
MAX_NAME_COUNT = 20
MAX_NAME_LENGTH = 100


def list_failures(log_directory: Path, step: str) -> list[tuple[str, str]]:
    """Return the name and output of each failed test of step, or of step itself if no test failed."""
    failures = []
    report_file = log_directory / f"{step}.xml"
    if report_file.exists():
        for test in ElementTree.parse(report_file).iterfind("testcase[failure]"):
            failures.append((test.attrib["name"][:MAX_NAME_LENGTH], test.findtext("system-out", "")))
    return failures or [(f"make {step}", (log_directory / step).read_text(errors="replace"))]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("log_directory", type=Path)
    parser.add_argument("steps", nargs="+")
    arguments = parser.parse_args()
    failures = [entry for step in arguments.steps for entry in list_failures(arguments.log_directory, step)]
    tail_bytes = MAX_OUTPUT_BYTES // min(len(failures), MAX_OUTPUT_COUNT)
    for name, output in failures[:MAX_OUTPUT_COUNT]:
        print(f"--- End of the output of {name}")
        print(output.rstrip().encode()[-tail_bytes:].decode(errors="ignore"))
    print(f"--- Failures: {len(failures)}")
    for name, _ in failures[:MAX_NAME_COUNT]:
        print(name)


if __name__ == "__main__":
    main()
