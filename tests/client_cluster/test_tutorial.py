"""Follows docs/tutorial.md in one shell, and compares the output of its console blocks."""

import re
import subprocess

from local_cluster import BUILD_DIRECTORY, SOURCE_DIRECTORY, LocalCluster


def test_tutorial(tmp_path):
    tutorial_directory = tmp_path / "build/tutorial"
    tutorial_directory.mkdir(parents=True)
    (tmp_path / "build/tideline").symlink_to(BUILD_DIRECTORY / "tideline")
    (tmp_path / "python").symlink_to(SOURCE_DIRECTORY / "python")

    page = (SOURCE_DIRECTORY / "docs/tutorial.md").read_text()
    commands, expected_lines = [], []
    for language, name, text in re.findall(r"^```(\w+)(?: name=(\S+))?\n(.*?)^```", page, re.M | re.S):
        if language == "python":
            (tutorial_directory / name).write_text(text)
        elif language == "sh":
            commands.append(f"{{ {text} }} >&2")
        else:
            commands += [line[2:] for line in text.splitlines() if line.startswith("$ ")]
            expected_lines += [line for line in text.splitlines() if not line.startswith("$ ")]
    assert expected_lines

    try:
        script = "\n".join(commands)
        process = subprocess.run(["bash", "-exc", script], cwd=tmp_path, stdout=subprocess.PIPE, text=True)
    finally:
        if (tutorial_directory / "cluster").exists():
            LocalCluster(tutorial_directory / "cluster", []).run_command("cluster", "down", "--force")
    assert process.stdout.splitlines() == expected_lines
    assert process.returncode == 0
