"""promtool accepts the packaged rules, and each fires for its fault and only for that."""

import json
import re
import subprocess

from local_cluster import SOURCE_DIRECTORY

RULES_FILE = SOURCE_DIRECTORY / "packaging/alerts.yml"

# The samples of three hours, one a minute, in promtool's notation START+INCREMENTxCOUNT.
ZERO = "0+0x180"
ONE = "1+0x180"
GROWING = "0+1x180"
# A failover in the 30th minute: a gauge is wrong in one sample, or a counter grows once.
BRIEFLY_ZERO = "1+0x29 0 1+0x149"
BRIEFLY_TWO = "0+0x29 2 0+0x149"
GROWN_ONCE = "0+0x29 9+0x150"

# For each series: its samples on a healthy node, and the alert that the other samples must cause.
CASES = {
    "up": (ONE, ZERO, "NodeDown"),
    "tideline_is_serving": (BRIEFLY_ZERO, ZERO, "NodeNotServing"),
    'tideline_shard_has_leader{shard="3"}': (BRIEFLY_ZERO, ZERO, "ShardWithoutLeader"),
    'tideline_shard_stalled_seconds{shard="3"}': (BRIEFLY_TWO, GROWING, "ShardStalled"),
    "tideline_is_disk_space_low": (ZERO, ONE, "WritesRefusedForDiskSpace"),
    "tideline_starts_total": ("40+0x29 41 42+0x30 1+0x118", GROWING, "NodeRestarting"),
    'tideline_peer_is_connected{peer="tokyo-1"}': (BRIEFLY_ZERO, ZERO, "PeerDisconnected"),
    'tideline_peer_send_errors_total{peer="tokyo-1"}': (GROWN_ONCE, GROWING, "PeerSendErrors"),
    'tideline_replication_lag_seconds{shard="3"}': (BRIEFLY_TWO, "1.5+0x180", "ReplicationLag"),
    'tideline_impaired_replicas{cause="log_stalled"}': (BRIEFLY_TWO, ONE, "ReplicaImpaired"),
    'tideline_replica_is_recovering{shard="3"}': ("1+0x30 0+0x149", ONE, "ReplicaRebuilding"),
    "tideline_store_rebuilds_total": (ZERO, "0+0x150 1+0x29", "StoreDamaged"),
    "tideline_log_repairs_total": (ZERO, "0+0x150 1+0x29", "LogDamaged"),
    "tideline_elections_total": (GROWN_ONCE, GROWING, "RepeatedElections"),
    "tideline_clock_error_seconds": ("-0.5+0x180", "-2+0x180", "ClockError"),
    "tideline_disk_available_bytes": ("9000-1x180", "9000-9x180", "DiskFilling"),
    "tideline_disk_reserve_bytes": ("1000+0x180", None, None),
    "tideline_certificate_expiry_timestamp_seconds": ("2.7e6+0x180", "2.5e6+0x180", "CertificateExpiring"),
    "tideline_failed_access_reloads": (ZERO, ONE, "AccessReloadFailed"),
    'tideline_aborted_sends_total{cause="lock_timeout"}': ("0+5x180", "0+20x180", "SendsAborted"),
    "tideline_sends_total": ("0+1000x180", None, None),
    'tideline_unknown_sends_total{cause="send_timeout"}': (GROWN_ONCE, GROWING, "OutcomesUnknown"),
    "tideline_slow_requests_total": ("0+5x180", "0+20x180", "RequestsSlow"),
    "tideline_final_latency_seconds_count": ("0+1000x180", None, None),
    "tideline_dropped_results_total": (GROWN_ONCE, GROWING, "ResultsDropped"),
    "tideline_client_streams": ("70+0x180", "90+0x180", "StreamsNearLimit"),
    "tideline_client_stream_limit": ("100+0x180", None, None),
    "tideline_client_connections": ("700+0x180", "900+0x180", "ConnectionsNearLimit"),
    "tideline_client_connection_limit": ("1000+0x180", None, None),
    "tideline_dropped_log_lines_total": (ZERO, GROWING, "LogLinesDropped"),
}


def run_promtool(*arguments):
    process = subprocess.run(["promtool", *arguments], capture_output=True, text=True)
    assert process.returncode == 0, process.stdout + process.stderr


def make_input(series, values):
    name, _, labels = series.removesuffix("}").partition("{")
    return {"series": f'{name}{{job="tideline",instance="node",{labels}}}', "values": values}


def make_rule_test(faulty_series=None, faulty_values=None):
    """Expect that exactly the alert of faulty_series has fired during the three hours."""
    values_by_series = {series: case[series == faulty_series] for series, case in CASES.items()}
    if faulty_values is not None:
        values_by_series[faulty_series] = faulty_values
    inputs = [make_input(series, values) for series, values in values_by_series.items()]
    expected_samples = []
    if faulty_series is not None:
        expected_samples = [{"labels": f'{{alertname="Tideline{CASES[faulty_series][2]}"}}', "value": 1}]
    expression = 'count by (alertname) (max_over_time(ALERTS{alertstate="firing"}[3h]))'
    check = {"expr": expression, "eval_time": "3h", "exp_samples": expected_samples}
    return {"interval": "1m", "input_series": inputs, "promql_expr_test": [check]}


def test_rules_are_valid():
    run_promtool("check", "rules", "--lint-fatal", RULES_FILE)


def test_each_alert_has_a_case():
    alert_names = re.findall(r"alert: Tideline(\w+)", RULES_FILE.read_text())
    assert sorted(alert_names) == sorted(name for _, _, name in CASES.values() if name)


def test_each_fault_fires_only_its_alert(tmp_path):
    tests = [make_rule_test(), *(make_rule_test(series) for series, case in CASES.items() if case[2])]
    # A start finds the damage after the node has been down for over an hour.
    for series in ("tideline_store_rebuilds_total", "tideline_log_repairs_total"):
        tests.append(make_rule_test(series, "0+0x30 _x119 1+0x29"))
    test_file = tmp_path / "tests.json"
    test_file.write_text(json.dumps({"rule_files": [str(RULES_FILE)], "tests": tests}))
    run_promtool("test", "rules", test_file)
