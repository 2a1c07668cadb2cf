"""Checks what the manual promises of the commands."""

import re
import shutil
from collections.abc import Iterator
from pathlib import Path

from limits import compare_values
from local_cluster import LocalCluster


def read_files(directory: Path) -> dict[Path, bytes]:
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def check_command(cluster: LocalCluster, arguments: list[str], status: int, pattern: str) -> Iterator[str]:
    """Requires the exit status `status`, and an output that contains a match of `pattern`."""
    process = cluster.run_program(*arguments)
    if process.returncode != status or not re.search(pattern, process.stdout):
        yield (f"tideline {' '.join(arguments)}: status {process.returncode} and {process.stdout[-300:]!r}, "
               f"expected {status} and {pattern!r}")


def check_exit_statuses(cluster: LocalCluster) -> Iterator[str]:
    cases = [
        ("put --integer cli/a balance 10", 0, "^committed"),
        ("transfer cli/a cli/b 7 --create --id first", 0, "^committed"),
        ("transfer cli/a cli/b 7 --create --id first", 0, "^committed"),
        ("transfer cli/a cli/b 1 --create --id first", 1, "different operations"),
        ("transfer cli/a cli/b 7 --create --id second", 2, "rejected"),
        ("lookup cli/a first", 0, "^committed"),
        ("lookup cli/a second", 2, "rejected"),
        ("lookup cli/a third", 4, "unknown"),
        ("get cli/b balance", 0, "^7$"),
        ("get cli/b other", 5, "does not exist"),
    ]
    for command, status, pattern in cases:
        arguments = [*command.split(), "--dir", str(cluster.directory), "--timeout", "300"]
        yield from check_command(cluster, arguments, status, pattern)


def check_fixed_settings(cluster: LocalCluster) -> Iterator[str]:
    """A running cluster refuses another layout, and a second process for one of its data directories."""
    for flags in (["--shards", "4095"], ["--nodes-per-site", "2"], ["--leader-site", "tokyo"]):
        arguments = ["cluster", "up", "--dir", str(cluster.directory), *flags]
        yield from check_command(cluster, arguments, 1, "cannot change")
    node = next(iter(cluster.nodes))
    arguments = ["--config", str(cluster.directory / "cluster.toml"), "--node", node]
    for command in ("init", "server"):
        yield from check_command(cluster, [command, *arguments], 1, "in use by another process")


def check_data_directories(cluster: LocalCluster) -> Iterator[str]:
    """A node refuses a missing directory or a wrong cluster file, and leaves foreign data as it is."""
    directory = cluster.directory / "refusals"
    shutil.copytree(cluster.tls_directory, directory / cluster.tls_directory.name)
    config_file, text = directory / "cluster.toml", (cluster.directory / "cluster.toml").read_text()
    arguments = ["--config", str(config_file), "--node", next(iter(cluster.nodes))]
    config_file.write_text(text)
    yield from check_command(cluster, ["server", *arguments], 1, "is missing or has no data")
    yield from compare_values("a refused start created the directory", (directory / "data").exists(), False)
    yield from check_command(cluster, ["init", *arguments], 0, "initialized")
    files = read_files(directory / "data")
    yield from check_command(cluster, ["rebuild", *arguments], 1, "lacks no directory")
    changes = [
        (r'cluster_id = ".*"', 'cluster_id = "other"', "belongs to cluster"),
        (r"shard_count = \d+", "shard_count = 97", "created with different"),
        (r'"tokyo/"', '"japan/"', "created with different"),
        (r"^", "# A comment\nshard_cuont = 3\n", r"cluster\.toml:2: unknown key"),
    ]
    for old_pattern, new_text, message_pattern in changes:
        config_file.write_text(re.sub(old_pattern, new_text, text, count=1))
        yield from check_command(cluster, ["server", *arguments], 1, message_pattern)
    yield from compare_values("the directory is unchanged", read_files(directory / "data") == files, True)


COMMAND_CHECKS = [check_exit_statuses, check_fixed_settings, check_data_directories]
