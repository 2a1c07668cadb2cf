"""Writes the sample of the current archive format: `cmake --build build --target sample_archive`.

A sample of a released format must never be replaced, because it shows that later releases still read it.
"""

import tarfile
import tempfile
from pathlib import Path

from archive_support import CLUSTER_OPTIONS, connect_client, run_cluster, send_payments

SAMPLE_FILE = Path(__file__).with_name("sample-archive-1.tar.xz")
SHARD_COUNT = 5
PAYMENT_COUNT = 60
KEY = "0123456789abcdef" * 4


def write_archive(directory):
    (directory / "key").write_text(KEY)
    with run_cluster(directory, *CLUSTER_OPTIONS, shard_count=SHARD_COUNT) as cluster:
        with connect_client(cluster) as client:
            for start in range(0, PAYMENT_COUNT, 20):
                send_payments(client, range(start, start + 20))
                cluster.run_command("backup", "--to", directory / "archive", "--key-file", directory / "key")
    # The last payments are then restored from the log, and the others from tables.
    for shard_directory in (directory / "archive/base").iterdir():
        max(shard_directory.iterdir()).unlink()
    return directory / "archive"


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        archive = write_archive(Path(temporary_directory))
        with tarfile.open(SAMPLE_FILE, "w:xz") as sample:
            sample.add(archive, archive.name)
