"""`top`, `locate`, the log of slow requests and the metrics of the alert rules, on a cluster with TLS."""

import base64
import http.client
import json
import re
import signal
import subprocess
import threading
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager

import pytest
from local_cluster import BUILD_DIRECTORY, SOURCE_DIRECTORY, run_cluster

from tideline import Client, ClientOptions, TlsOptions, Transaction

TIMEOUT_SECONDS = 120
TLS_FILE_NAMES = ("ca.crt", "client-client.crt", "client-client.key")
HOSTILE_NAME = b"tokyo/x'\n\x1b[2J level=error \xff"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("cluster"), "--tls") as cluster:
        cluster.run_command("cluster", "down")
        # Every confirmation takes longer than that.
        with (cluster.directory / "cluster.toml").open("a") as config_file:
            config_file.write('\n[protocol]\nslow_request_threshold = "40ms"\n')
        cluster.run_command("cluster", "up")
        yield cluster


def connect_client(cluster, node_index):
    files = [cluster.directory / "tls" / name for name in TLS_FILE_NAMES]
    options = ClientOptions(timeout=TIMEOUT_SECONDS, tls=TlsOptions(*files))
    return Client([read_config(cluster)["nodes"][node_index]["client_address"]], options)


@pytest.fixture
def client(cluster):
    with connect_client(cluster, 0) as client:
        yield client


def wait_until(get_result):
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not (result := get_result()):
        assert time.monotonic() < deadline
        time.sleep(0.1)
    return result


@contextmanager
def repeat_transactions(client, *make_transactions):
    """Run each function's transactions in a thread of its own, one after another."""
    stop_event = threading.Event()

    def run_loop(make_transaction):
        while not stop_event.is_set():
            client.execute(make_transaction())

    with ThreadPoolExecutor(len(make_transactions)) as executor:
        futures = [executor.submit(run_loop, make_transaction) for make_transaction in make_transactions]
        try:
            yield
        finally:
            stop_event.set()
    for future in futures:
        future.result()


def run_json_command(cluster, *arguments):
    return json.loads(cluster.run_command(*arguments, "--json"))


def read_config(cluster):
    return tomllib.loads((cluster.directory / "cluster.toml").read_text())


def fetch_metrics(cluster):
    address = read_config(cluster)["nodes"][0]["metrics_address"]
    with closing(http.client.HTTPConnection(address)) as connection:
        connection.request("GET", "/metrics")
        return connection.getresponse().read().decode()


def find_slow_request(cluster, pattern):
    lines = (cluster.directory / "logs/virginia-1.log").read_text().splitlines()
    return next((line for line in lines if 'event="slow request"' in line and re.search(pattern, line)), None)


def test_node_has_every_metric_and_label_of_the_alert_rules(cluster):
    metrics = fetch_metrics(cluster)
    rules = (SOURCE_DIRECTORY / "packaging/alerts.yml").read_text().split("- alert:")[1:]
    names = {name for rule in rules for name in re.findall(r"tideline_\w+", rule)}
    assert len(names) > 20
    assert names - set(re.findall(r"^\w+", metrics, re.MULTILINE)) == set()
    for rule in rules:
        for label in re.findall(r"\$labels\.(\w+)", rule):
            assert f"\n{re.search(r'tideline_[a-z_]+', rule)[0]}{{{label}=" in metrics


def test_locate_names_the_shard_that_stores_the_partition(cluster, client):
    location = run_json_command(cluster, "locate", "tokyo/located")
    assert (location["home_site"], location["has_prefix"]) == ("tokyo", True)
    assert location["copies"][0] == {"node": "tokyo-1", "site": "tokyo", "is_outgoing": False}
    assert len({copy["site"] for copy in location["copies"]}) == 3
    # The node maps the partitions of `top --by shard` itself.
    with repeat_transactions(client, lambda: Transaction().add("tokyo/located", "count", 1)):
        shards = wait_until(lambda: run_json_command(cluster, "top", "--by", "shard")["shards"])
    assert [entry["shard"] for entry in shards] == [location["shard"]]


def test_locate_follows_a_moved_leader(cluster):
    location = run_json_command(cluster, "locate", "oregon/moved")
    for copy in location["copies"][1::-1]:
        cluster.run_command("move-leader", str(location["shard"]), copy["node"], "--timeout", "2m")
        wait_until(lambda: f"leader     {copy['node']}\n" in cluster.run_command("locate", "oregon/moved"))


def test_locate_points_out_a_misspelt_prefix(cluster):
    assert "no prefix matches" in cluster.run_command("locate", "Tokyo/a")


@pytest.mark.parametrize(
    "arguments, message",
    [
        (["locate", ""], "PARTITION has 0 bytes"),
        (["locate", "x" * 1025], "PARTITION has 1025 bytes"),
        (["top", "--duration", "2m"], "--duration is 2m"),
        (["top", "--by", "item"], "--by"),
        (["top", "--limit", "0"], "--limit"),
    ],
)
def test_invalid_arguments_are_refused(cluster, arguments, message):
    assert message in cluster.run_command(*arguments, expected_status=1)


def test_top_names_the_client_and_keeps_a_partition_as_text(cluster, client):
    def sample_load():
        load = run_json_command(cluster, "top")
        return load["partitions"] and load

    with repeat_transactions(client, lambda: Transaction().get(HOSTILE_NAME, "a").get(HOSTILE_NAME, "b")):
        load = wait_until(sample_load)
        wait_until(lambda: r"tokyo/x\'\n\033[2J level=error \377" in cluster.run_command("top"))
    [partition] = load["partitions"]
    assert base64.b64decode(partition["partition_base64"]) == HOSTILE_NAME
    assert partition["transactions_per_second"] == load["transactions_per_second"] > 0
    assert partition["writes_per_second"] == 0
    assert [(entry["client"], entry["host"]) for entry in load["clients"]] == [("client-client", "127.0.0.1")]


def test_slow_request_names_the_remote_lock_and_its_partition(cluster, client):
    shard = run_json_command(cluster, "locate", "oregon/payer")["shard"]

    # It holds its lock in Oregon for a round trip to Singapore.
    def make_payment():
        return Transaction().add("oregon/payer", "balance", -1).add("singapore/payee", "balance", 1)

    pattern = rf"lock \d+ms shard {shard} partition oregon/payer\b.* partitions=oregon/payer "
    with connect_client(cluster, 1) as oregon_client, repeat_transactions(oregon_client, make_payment):
        with repeat_transactions(client, lambda: Transaction().get("oregon/payer", "balance")):
            wait_until(lambda: find_slow_request(cluster, pattern))
    assert re.search(r"^tideline_slow_requests_total [1-9]", fetch_metrics(cluster), re.MULTILINE)


def test_slow_request_names_its_client_and_the_shard_that_replicates(cluster, client):
    partition = HOSTILE_NAME.replace(b"tokyo", b"virginia")
    shard = run_json_command(cluster, "locate", partition)["shard"]
    pattern = rf'outcome=committed cause=none waits="replication \d+ms shard {shard}\b.*virginia/x'
    with repeat_transactions(client, lambda: Transaction().add(partition, "count", 1)):
        line = wait_until(lambda: find_slow_request(cluster, pattern))
    assert re.search(r" client=client-client host=127.0.0.1 id_hex=[0-9a-f]{32} ", line)
    assert " partitions=virginia/x%27%0A%1B[2J%20level%3Derror%20%FF " in line


def test_top_names_the_ten_merchants_of_payments(cluster):
    prefixes = [site["prefixes"][0] for site in read_config(cluster)["sites"]]
    # The merchants take turns among the sites, after one fee account at each.
    merchants = {f"{prefixes[index % len(prefixes)]}~{1 + index // len(prefixes)}" for index in range(10)}

    def list_top_partitions():
        load = run_json_command(cluster, "top", "--limit", "10")
        return {entry["partition"] for entry in load["partitions"]}

    arguments = ["bench", "payments", "--accounts", "10000", "--rate", "2000", "--duration", "600"]
    command = [BUILD_DIRECTORY / "tideline", *arguments, "--dir", cluster.directory]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as benchmark:
        try:
            wait_until(lambda: list_top_partitions() == merchants)
        finally:
            benchmark.send_signal(signal.SIGINT)
