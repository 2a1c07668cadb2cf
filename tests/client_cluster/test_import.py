"""tideline import against a real cluster. tests/import covers the file formats."""

import base64
import json
import os
import shutil
import signal
import subprocess
import time
import tomllib
from datetime import UTC, datetime
from pathlib import Path

from local_cluster import BUILD_DIRECTORY, run_cluster

from tideline import Client, ClientOptions, Expired, TlsOptions, Transaction

COLUMNS = ("--partition", "account", "--integer", "balance")
FAST_OPTIONS = ("--round-trip-scale", "0.1", "--memory", "512MiB")


def write_accounts(path, prefix, count):
    path.write_text("account,balance\n" + "".join(f"{prefix}{index},{index}\n" for index in range(count)))
    return str(path)


def read_balances(cluster, prefix):
    rows = map(json.loads, cluster.run_command("export", "--prefix", prefix).splitlines()[1:-1])
    return {int(row["partition"].removeprefix(prefix)): int(row["integer"]) for row in rows}


def test_export_of_one_cluster_imports_into_another(cluster, tmp_path):
    source = tmp_path / "rows.jsonl"
    rows = [{"partition": f"copy/{index}", "item_base64": "/wA=", "bytes": "é\n"} for index in range(6000)]
    rows += [{"partition": "copy/large", "item": str(index), "bytes": "x" * 2**20} for index in range(3)]
    source.write_text("\n".join(map(json.dumps, rows)))
    assert cluster.run_command("import", str(source)).endswith("imported 6003 rows\n")
    export = tmp_path / "export.jsonl"
    export.write_text(cluster.run_command("export", "--prefix", "copy/"))
    assert sorted(map(json.loads, export.read_text().splitlines()[1:-1]), key=str) == sorted(rows, key=str)

    accounts = write_accounts(tmp_path / "accounts.csv", "both/", 20)
    cluster.run_command("import", accounts, *COLUMNS)
    with run_cluster(tmp_path) as other_cluster:
        other_cluster.run_command("import", str(export))
        assert other_cluster.run_command("export", "--prefix", "copy/") == export.read_text()
        # The progress file is complete, but only for the first cluster.
        other_cluster.run_command("import", accounts, *COLUMNS)
        assert read_balances(other_cluster, "both/") == {index: index for index in range(20)}


def test_resumed_import_overwrites_no_later_write(cluster, tmp_path):
    accounts = write_accounts(tmp_path / "accounts.csv", "resume/", 12_000)
    cluster.run_command("import", accounts, *COLUMNS, "--overwrite")
    expected = {index: index for index in range(12_000)}
    for index in (0, 11_999):
        cluster.run_command("add", f"resume/{index}", "balance", "5")
        expected[index] += 5
    progress_file = tmp_path / "accounts.csv.progress"
    progress = json.loads(progress_file.read_text())
    # A killed import leaves a batch_count below that of its commits.
    for batch_count in (progress["batch_count"], 0):
        progress_file.write_text(json.dumps({**progress, "batch_count": batch_count}))
        assert "imported 12000 rows" in cluster.run_command("import", accounts, *COLUMNS, "--overwrite")
        assert read_balances(cluster, "resume/") == expected


def test_import_resumes_after_an_outage(tmp_path):
    accounts = write_accounts(tmp_path / "accounts.csv", "outage/", 12_000)
    with run_cluster(tmp_path) as cluster:
        sites = ("frankfurt", "tokyo", "singapore")
        for site in sites:
            cluster.run_command("cluster", "fault", "pause", site)
        output = cluster.run_command("import", accounts, *COLUMNS, "--timeout", "2", expected_status=4)
        assert "repeat the command to resume" in output
        for site in sites:
            cluster.run_command("cluster", "fault", "resume", site)
        assert "imported 12000 rows" in cluster.run_command("import", accounts, *COLUMNS)
        assert read_balances(cluster, "outage/") == {index: index for index in range(12_000)}


def test_existing_keys_keep_their_values_and_all_other_rows_are_imported(cluster, tmp_path):
    cluster.run_command("add", "exists/3", "balance", "3")
    cluster.run_command("add", "exists/700", "balance", "1")
    accounts = write_accounts(tmp_path / "accounts.csv", "exists/", 1000)
    for _ in range(2):
        output = cluster.run_command("import", accounts, *COLUMNS, expected_status=2)
        assert 'line 702: item "balance" of partition "exists/700" has another value' in output
        assert "imported 999 rows" in output
    assert read_balances(cluster, "exists/") == {index: index for index in range(1000)} | {700: 1}
    cluster.run_command("import", accounts, *COLUMNS, "--overwrite", "--progress", str(tmp_path / "second"))
    assert read_balances(cluster, "exists/")[700] == 700


def test_existing_values_beyond_the_result_limit_are_reported(cluster, tmp_path):
    for name, value, expected_status in (("large", "x" * 2**20, 0), ("small", "y", 2)):
        path = tmp_path / f"{name}.csv"
        path.write_text("partition,item,bytes\n" + "".join(f"wide,{index},{value}\n" for index in range(18)))
        output = cluster.run_command("import", str(path), expected_status=expected_status)
    assert "18 rows were not imported" in output


def test_bad_input_writes_nothing(cluster, tmp_path):
    path = tmp_path / "accounts.csv"
    accounts = write_accounts(path, "bad/", 12_000)
    path.write_text(path.read_text() + "bad/last,1.5\n")
    output = cluster.run_command("import", accounts, *COLUMNS, expected_status=1)
    assert f'{path}: line 12002: "balance" is "1.5"' in output
    assert read_balances(cluster, "bad/") == {}

    cluster.run_command("import", write_accounts(path, "bad/", 1), *COLUMNS)
    output = cluster.run_command("import", write_accounts(path, "bad/", 2), *COLUMNS, expected_status=1)
    assert "belongs to an import with other rows" in output
    assert read_balances(cluster, "bad/") == {0: 0}


def wait_until(condition):
    deadline = time.monotonic() + 120
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.1)


def edit_progress_file(accounts, **fields):
    """Make the file look like that of an import that was killed earlier. None removes a field."""
    path = Path(accounts + ".progress")
    progress = json.loads(path.read_text()) | fields
    path.write_text(json.dumps({name: value for name, value in progress.items() if value is not None}))


def wait_for_expiry(cluster, tls=None):
    """Wait until every shard has forgotten the request ids so far."""
    options = {"request_id": "late", "request_time": datetime.now(UTC)}
    with Client(cluster.endpoints, ClientOptions(timeout=120, tls=tls)) as client:
        for index in range(100):
            transaction = Transaction().put(f"expiry/{index}", "item", 1)
            wait_until(lambda: isinstance(client.execute(transaction, **options), Expired))


def test_import_resumes_after_its_stored_results_have_expired(tmp_path):
    accounts = write_accounts(tmp_path / "accounts.csv", "late/", 1000)
    with run_cluster(tmp_path, *FAST_OPTIONS) as cluster:
        cluster.run_command("add", "late/7", "balance", "1")
        cluster.run_command("import", accounts, *COLUMNS, expected_status=2)
        cluster.run_command("delete", "late/8", "balance")
        cluster.run_command("retention", "set", "--results", "1s", "--confirm")
        output = cluster.run_command("import", accounts, *COLUMNS, expected_status=2)
        assert "1 rows were not imported" in output

        def resume_import():
            edit_progress_file(accounts, batch_count=0, conflicts=None)
            output = cluster.run_command("import", accounts, *COLUMNS, expected_status=2)
            assert 'partition "late/7" has another value' in output and "imported 999 rows" in output
            return "the cluster no longer knows" in output

        wait_until(resume_import)
        expected = {index: index for index in range(1000) if index != 8} | {7: 1}
        assert read_balances(cluster, "late/") == expected


def test_import_resumes_after_its_request_ids_have_expired(tmp_path):
    # With --endpoint, each batch has 500 consecutive rows.
    accounts = write_accounts(tmp_path / "accounts.csv", "late/", 1500)
    with run_cluster(tmp_path, *FAST_OPTIONS) as cluster:

        def run_import(*options):
            arguments = ["import", accounts, *COLUMNS, "--overwrite", "--endpoint", cluster.endpoints[0]]
            return subprocess.run([BUILD_DIRECTORY / "tideline", *arguments, *options], capture_output=True)

        assert run_import().returncode == 0
        # The first batch is confirmed, the second was in flight, and the third has not been sent.
        edit_progress_file(accounts, batch_count=1, id_partition=b"late/0".hex(), sent_batch_count=2)
        cluster.run_command("delete", "late/1", "balance")
        for index in (2, 502, 1002):
            cluster.run_command("add", f"late/{index}", "balance", "5")
        cluster.run_command("retention", "set", "--request-ids", "1s", "--confirm")
        wait_for_expiry(cluster)
        cluster.run_command("retention", "set", "--request-ids", "forever", "--confirm")
        assert b"repeat the command with --renew-ids" in run_import().stderr
        for _ in range(2):
            process = run_import("--renew-ids")
            assert process.returncode == 2 and b'"late/502" has another value' in process.stderr
            assert b"are absent, the first from line 3." in process.stderr
        expected = {index: index for index in range(1500) if index != 1} | {2: 7, 502: 507}
        assert read_balances(cluster, "late/") == expected


def test_renewal_repeats_no_batch_that_was_confirmed_after_an_unconfirmed_one(tmp_path):
    # With --endpoint, each batch has 500 consecutive rows.
    path = tmp_path / "accounts.csv"
    accounts = write_accounts(path, "denied/", 500)
    path.write_text(path.read_text() + "permitted/1,1\npermitted/2,2\n")
    with run_cluster(tmp_path, "--tls", *FAST_OPTIONS) as cluster:
        target = ["--endpoint", cluster.endpoints[0], "--tls-dir", cluster.directory / "tls"]

        def run_import(*options):
            command = [BUILD_DIRECTORY / "tideline", "import", accounts, *COLUMNS, *target, *options]
            return subprocess.run(command, capture_output=True, text=True)

        assert run_import().returncode == 0
        initialize_cluster_again(cluster, accounts)
        edit_progress_file(accounts, batch_count=0)
        cluster.set_grant([""], ["permitted/"])
        # The denial of the first batch may arrive before the last one is sent.
        wait_until(lambda: run_import().returncode == 1 and read_balances(cluster, "permitted/"))
        cluster.set_grant([""], [""])
        cluster.run_command("delete", "permitted/1", "balance")
        cluster.run_command("retention", "set", "--request-ids", "1s", "--confirm")
        names = ("ca.crt", "client-client.crt", "client-client.key")
        wait_for_expiry(cluster, TlsOptions(*(cluster.directory / "tls" / name for name in names)))
        cluster.run_command("retention", "set", "--request-ids", "forever", "--confirm")
        for _ in range(2):
            process = run_import("--renew-ids")
            assert process.returncode == 2 and "are absent, the first from line 502." in process.stderr
        assert read_balances(cluster, "permitted/") == {2: 2}
        assert len(read_balances(cluster, "denied/")) == 500


def initialize_cluster_again(cluster, accounts):
    """Replace the cluster with an empty one that has the same cluster id.

    It accepts the token in the progress file of `accounts`, like a cluster that 0.3.0 has created.
    """
    cluster.run_command("cluster", "down", "--force")
    shutil.rmtree(cluster.directory / "data")
    config_file = cluster.directory / "cluster.toml"
    names = [node["name"] for node in tomllib.loads(config_file.read_text())["nodes"]]
    arguments = ["init", "--config", config_file, "--node", *names]
    subprocess.run([BUILD_DIRECTORY / "tideline", *arguments], check=True)
    cluster.run_command("cluster", "up")
    token = cluster.run_command("put", "other", "item", "value", "--print-token", "--timeout=120").strip()
    progress_file = Path(accounts + ".progress")
    old_token = json.loads(progress_file.read_text())["token"]
    # The last 16 digits are the clock.
    progress_file.write_text(progress_file.read_text().replace(old_token[:-16], token[:-16]))


def test_interrupted_import_skips_no_batch_of_an_earlier_cluster(tmp_path):
    # With --endpoint, the last batch has only the partition "last/1".
    path = tmp_path / "accounts.csv"
    accounts = write_accounts(path, "again/", 500)
    path.write_text(path.read_text() + "last/1,1\n")
    with run_cluster(tmp_path, "--tls", *FAST_OPTIONS) as cluster:
        target = ["--endpoint", cluster.endpoints[0], "--tls-dir", cluster.directory / "tls"]
        subprocess.run([BUILD_DIRECTORY / "tideline", "import", accounts, *COLUMNS, *target], check=True)
        initialize_cluster_again(cluster, accounts)
        cluster.set_grant([""], ["last/"])

        # The denial of the first batch may arrive before the last one is sent.
        def try_import_last_batch():
            cluster.run_command("import", accounts, *COLUMNS, expected_status=1)
            return read_balances(cluster, "last/") == {1: 1}

        wait_until(try_import_last_batch)
        assert read_balances(cluster, "again/") == {}
        cluster.set_grant([""], [""])
        cluster.run_command("import", accounts, *COLUMNS)
        assert read_balances(cluster, "again/") == {index: index for index in range(500)}


def test_renewal_reports_the_rows_that_only_an_earlier_cluster_had(tmp_path):
    accounts = write_accounts(tmp_path / "accounts.csv", "again/", 2000)
    with run_cluster(tmp_path, *FAST_OPTIONS) as cluster:
        cluster.run_command("import", accounts, *COLUMNS)
        initialize_cluster_again(cluster, accounts)
        cluster.run_command("retention", "set", "--request-ids", "1s", "--confirm")
        wait_for_expiry(cluster)
        cluster.run_command("retention", "set", "--request-ids", "forever", "--confirm")
        for _ in range(2):
            output = cluster.run_command("import", accounts, *COLUMNS, "--renew-ids", expected_status=2)
            assert "imported 0 rows" in output and f"2000 rows that {accounts}.progress lists" in output
        Path(accounts + ".progress").unlink()
        cluster.run_command("import", accounts, *COLUMNS)
        assert read_balances(cluster, "again/") == {index: index for index in range(2000)}


def test_renewal_reports_skipped_rows_whose_keys_have_other_values(tmp_path):
    accounts = write_accounts(tmp_path / "accounts.csv", "again/", 1000)
    old_accounts = tmp_path / "old.csv"
    old_accounts.write_text("account,balance\n" + "".join(f"again/{index},7\n" for index in range(1000)))
    import_command = ("import", accounts, *COLUMNS, "--overwrite")
    with run_cluster(tmp_path, *FAST_OPTIONS) as cluster:
        cluster.run_command(*import_command)
        initialize_cluster_again(cluster, accounts)
        cluster.run_command("import", str(old_accounts), *COLUMNS)
        cluster.run_command("retention", "set", "--request-ids", "1s", "--confirm")
        wait_for_expiry(cluster)
        cluster.run_command("retention", "set", "--request-ids", "forever", "--confirm")
        for _ in range(2):
            output = cluster.run_command(*import_command, "--renew-ids", expected_status=2)
            # Only "again/7" has the value of the file.
            assert "imported 1 rows" in output and "999 rows have other values" in output
            assert f"delete {accounts}.progress" in output
        assert read_balances(cluster, "again/") == dict.fromkeys(range(1000), 7)
        Path(accounts + ".progress").unlink()
        cluster.run_command(*import_command)
        assert read_balances(cluster, "again/") == {index: index for index in range(1000)}


def test_row_that_the_cluster_denies_is_reported_before_the_first_write(tmp_path):
    path = tmp_path / "accounts.csv"
    accounts = write_accounts(path, "tokyo/", 2000)
    correct_text = path.read_text()
    path.write_text(correct_text.replace("tokyo/1500,", "tokio/1500,"))
    with run_cluster(tmp_path, *FAST_OPTIONS) as cluster:
        config_file = cluster.directory / "cluster.toml"
        config_file.write_text("require_site_prefix = true\n" + config_file.read_text())
        for pid_file in cluster.directory.glob("run/*-1.pid"):
            os.kill(int(pid_file.read_text()), signal.SIGHUP)
            log_file = next(cluster.directory.rglob(f"{pid_file.stem}.log"))
            wait_until(lambda: "access reloaded" in log_file.read_text())
        output = cluster.run_command("import", accounts, *COLUMNS, expected_status=1)
        assert 'line 1502: the row of partition "tokio/1500" is not authorized' in output
        assert read_balances(cluster, "") == {}
        path.write_text(correct_text)
        cluster.run_command("import", accounts, *COLUMNS)
        assert read_balances(cluster, "tokyo/") == {index: index for index in range(2000)}


def test_history_that_would_expire_is_reported_before_the_first_write(tmp_path):
    suffix = (time.time_ns() // 1000).to_bytes(8, "big") + bytes(8)
    items = [b"balance", b"due/" + suffix, b"history/" + suffix]
    rows = [
        {"partition": f"{site}/ann", "item_base64": base64.b64encode(item).decode(), "integer": 1}
        for site, item in zip(("tokyo", "oregon", "virginia"), items)
    ]
    path = tmp_path / "rows.jsonl"
    path.write_text("\n".join(map(json.dumps, rows)))
    with run_cluster(tmp_path, *FAST_OPTIONS) as cluster:
        cluster.run_command("retention", "set", "--history", "history/=1h", "--confirm")
        assert 'line 3: item "history/' in cluster.run_command("import", str(path), expected_status=2)
        assert read_balances(cluster, "") == {}
        assert "imported 3 rows" in cluster.run_command("import", str(path), "--history", "history/")

        # The horizon of a short retention stays when that retention ends.
        cluster.run_command("retention", "set", "--history", "history/=1s", "--confirm")
        wait_until(lambda: "virginia/ann" not in cluster.run_command("export", "--timeout=120"))
        cluster.run_command("retention", "set", "--history", "history/=forever", "--confirm")
        # Each shard has its own horizon, so the history stays in the partition where it has expired.
        path.write_text(path.read_text().replace("tokyo/ann", "tokyo/bob"))
        arguments = ("import", str(path), "--history=history/", "--progress", str(tmp_path / "second"))
        output = cluster.run_command(*arguments, expected_status=2)
        assert "line 3: " in output and "an earlier retention has expired" in output
        assert read_balances(cluster, "tokyo/bob") == {}
