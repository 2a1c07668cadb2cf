#!/usr/bin/python3
"""Prints a perf profile's share of samples by thread and component, and its top functions.

A function belongs to the source directory of its definition, together with all that is inlined into it.
"""

import argparse
import re
import subprocess
from collections import Counter
from pathlib import Path

from print_tables import print_table


def run_command(*command: str | Path) -> list[str]:
    return subprocess.run(command, text=True, capture_output=True, check=True).stdout.splitlines()


def find_components(program: Path, symbols: set[str]) -> dict[str, str]:
    entries = (line.split() for line in run_command("nm", "--defined-only", program))
    addresses = {entry[2]: entry[0] for entry in entries if entry[2] in symbols}
    components = {}
    lines = run_command("addr2line", "--addresses", "--inlines", "-e", program, *addresses.values())
    for symbol, frames in zip(addresses, re.split(r"^0x\w+\n", "\n".join(lines), flags=re.MULTILINE)[1:]):
        match = re.search(r"\b(?:src|tools)/(\w+(?:/\w+)?)/[\w.]+:", frames.strip().splitlines()[-1])
        components[symbol] = match[1] if match else "library templates"
    return components


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path)
    parser.add_argument("profile", type=Path)
    options = parser.parse_args()
    report = ["perf", "report", "--stdio", "--quiet", "--no-demangle", "--field-separator=|"]
    samples = []
    for line in run_command(*report, "--fields=sample,comm,dso,sym", "--input", options.profile):
        if line.count("|") == 3:
            count_text, thread, library, symbol = (field.strip() for field in line.split("|"))
            if thread != "swapper":
                samples.append((int(count_text), re.sub(r"[-/]?\d.*", "", thread), library, symbol[4:]))
    components = find_components(options.program, {sample[3] for sample in samples})
    total_count = sum(sample[0] for sample in samples)
    by_component: Counter[tuple[str, str]] = Counter()
    by_function: Counter[tuple[str, str]] = Counter()
    for count, thread, library, symbol in samples:
        is_own = library == options.program.name and symbol in components
        by_component[thread, "all"] += count
        by_component[thread, components[symbol] if is_own else library.split(".")[0].strip("[")] += count
        by_function[thread, symbol] += count
    rows = ([*name, f"{count / total_count:.2%}"] for name, count in by_component.most_common(70))
    print_table(["Thread", "Component", "Share of busy samples"], sorted(rows, key=lambda row: row[0]))
    top = by_function.most_common(40)
    names = run_command("c++filt", "--no-params", *(symbol for (_, symbol), _ in top))
    rows = ([key[0], name[:110], f"{count / total_count:.2%}"] for (key, count), name in zip(top, names))
    print_table(["Thread", "Function", "Share of busy samples"], rows)


if __name__ == "__main__":
    main()
