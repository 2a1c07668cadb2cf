"""tideline import against a real cluster. tests/import covers the file formats."""

import json

from local_cluster import run_cluster

COLUMNS = ("--partition", "account", "--integer", "balance")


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
