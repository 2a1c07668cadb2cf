"""The committed sample archive. After a change of an unreleased format, see generate_sample_archive.py."""

import tarfile

from archive_support import (
    CLUSTER_OPTIONS,
    connect_client,
    read_snapshot,
    run_cluster,
    run_restored_cluster,
    run_tideline,
    send_payments,
)
from generate_sample_archive import KEY, PAYMENT_COUNT, SAMPLE_FILE, SHARD_COUNT


def test_restores_the_rows_and_the_request_ids(tmp_path):
    url = tmp_path / "archive"
    with tarfile.open(SAMPLE_FILE) as sample:
        sample.extractall(tmp_path)
    (tmp_path / "key").write_text(KEY)
    key_option = f"--key-file={tmp_path / 'key'}"
    with run_cluster(tmp_path, *CLUSTER_OPTIONS) as cluster, connect_client(cluster) as client:
        send_payments(client, range(PAYMENT_COUNT))
        expected_rows = read_snapshot(client)[1]

    run_tideline("archive", "verify", "--deep", url, key_option)
    with run_restored_cluster(tmp_path, url, key_option, shard_count=SHARD_COUNT) as cluster:
        with connect_client(cluster) as client:
            assert all(result.is_duplicate for result in send_payments(client, range(PAYMENT_COUNT)))
            assert read_snapshot(client)[1] == expected_rows
