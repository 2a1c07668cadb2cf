"""Failover among scripted nodes. A busy machine can cause further failovers, which these tests allow."""

import pytest
from driver import Driver, make_resolver_environment, wait_until
from operations import DEPOSIT, GET_BALANCE
from scripted_node import BROKEN_STREAM, COMMITTED, SNAPSHOT, UNAVAILABLE

FAILOVER_TIMEOUT_MS = 300


def wait_until_used(client, node):
    def is_used():
        request_id = client.commit(DEPOSIT).request_id
        return any(send.request_id == request_id for send in node.sends)

    wait_until(is_used)


def connect_to_first(client, *nodes):
    client.connect(*nodes, failover_timeout_ms=FAILOVER_TIMEOUT_MS)
    wait_until_used(client, nodes[0])


def is_avoided(client, node):
    request_ids = {client.commit(DEPOSIT).request_id for _ in range(3)}
    return request_ids.isdisjoint(send.request_id for send in node.sends)


@pytest.mark.parametrize("endpoints", [[], ["127.0.0.1"], ["127.0.0.1:65536"]])
def test_malformed_endpoints_are_an_error(client, endpoints):
    result = client.try_connect(*endpoints)
    assert result.outcome == "error" and "endpoint" in result.message


def test_healthy_first_endpoint_gets_all_requests(client, start_node):
    first, second = start_node(), start_node()
    client.connect(first, second)
    assert is_avoided(client, second)


def test_crash_causes_failover_without_the_failover_timeout(client, start_node):
    first, second = start_node([]), start_node()
    client.connect(first, second, failover_timeout_ms=3_600_000)
    call = client.submit(DEPOSIT)
    wait_until(lambda: first.sends)
    first.stop_server()
    assert call.wait_for_result().outcome == "committed"
    assert second.sends[0].request_id == first.sends[0].request_id


def test_dead_node_is_left_before_the_failover_timeout(client, start_node):
    first, second = start_node(), start_node()
    client.connect(first, second, failover_timeout_ms=12_000, timeout_ms=11_000)
    client.commit(DEPOSIT)
    first.state = "dead"
    request_id = client.commit(DEPOSIT).request_id
    assert second.sends[0].request_id == request_id


@pytest.mark.parametrize("state", ["paused", "isolated"])
def test_failover_lasts_until_the_node_confirms_again(client, start_node, state):
    first, second = start_node(), start_node()
    connect_to_first(client, first, second)
    first.state = state
    for call in [client.submit(DEPOSIT) for _ in range(20)]:
        assert call.wait_for_result().outcome == "committed"
    # That is nine rounds of probes, or three failover timeouts.
    last_probe_count = first.probe_count + 36

    def has_been_avoided():
        assert is_avoided(client, first)
        return first.probe_count >= last_probe_count

    wait_until(has_been_avoided)
    first.state = "serving"
    wait_until_used(client, first)


def test_slow_node_is_left_until_it_recovers(client, start_node):
    first, second = start_node(), start_node()
    connect_to_first(client, first, second)
    # It never stalls for a whole failover timeout.
    first.answer_delay = 0.7 * FAILOVER_TIMEOUT_MS / 1000
    wait_until(lambda: is_avoided(client, first))
    first.answer_delay = 0
    wait_until_used(client, first)


def test_snapshot_reads_do_not_keep_an_isolated_node_in_use(client, start_node):
    first, second = start_node(), start_node([SNAPSHOT])
    first.state = "isolated"
    client.connect(first, second, failover_timeout_ms=FAILOVER_TIMEOUT_MS)
    wait_until(lambda: client.read_snapshot(GET_BALANCE).outcome == "snapshot" and second.sends)


def test_request_that_keeps_failing_is_tried_on_another_node(client, start_node):
    client.connect(start_node([UNAVAILABLE]), start_node(), failover_timeout_ms=FAILOVER_TIMEOUT_MS)
    client.commit(DEPOSIT)


def test_silent_connection_to_the_only_node_is_replaced(client, start_node):
    node = start_node()
    node.state = "paused"
    client.connect(node, failover_timeout_ms=200)
    call = client.submit(DEPOSIT)
    wait_until(lambda: len(node.sends) >= 2)
    node.state = "serving"
    node.stop_server()
    node.start_server()
    assert call.wait_for_result().outcome == "committed"


def test_failover_skips_a_node_of_another_cluster(client, start_node):
    first, foreign, third = start_node(), start_node(cluster_id="staging"), start_node()
    client.connect(first, foreign, third)
    client.commit(DEPOSIT)
    first.stop_server()
    client.commit(DEPOSIT)
    assert (foreign.sends, foreign.probe_count, len(third.sends)) == ([], 0, 1)


def test_cluster_id_option_overrides_the_first_node(client, start_node):
    foreign, second = start_node(cluster_id="staging"), start_node()
    client.connect(foreign, second, cluster_id="payments")
    client.commit(DEPOSIT)
    assert (foreign.sends, foreign.probe_count) == ([], 0)


def test_reused_address_gets_no_send(client, start_node):
    node = start_node([COMMITTED], [])
    client.connect(node)
    client.commit(DEPOSIT)
    call = client.submit(DEPOSIT)
    wait_until(lambda: len(node.sends) == 2)
    node.stop_server()
    node.description.cluster_id, node.description_count = "staging", 0
    node.start_server()
    wait_until(lambda: node.description_count >= 2)
    client.close()
    result = call.wait_for_result()
    assert (result.outcome, len(node.sends)) == ("unknown", 2)
    assert "staging" in result.message


def start_described_nodes(start_node):
    first, second = start_node(), start_node()
    for name, node in (("virginia-0", first), ("ohio-0", second)):
        for description in (first.description, second.description):
            description.nodes.add(name=name, site=name[:-2], client_address=node.address)
        node.description.node_name = name
    return first, second


def test_discovery_can_be_disabled(client, start_node):
    first, second = start_described_nodes(start_node)
    client.connect(first, discover_nodes=False)
    client.commit(DEPOSIT)
    first.script = [[BROKEN_STREAM]]
    client.submit(DEPOSIT)
    wait_until(lambda: len(first.sends) > 3 or second.description_count)
    assert second.description_count == 0


def test_client_learns_the_other_nodes(client, start_node):
    first, second = start_described_nodes(start_node)
    connect_to_first(client, first)
    first.stop_server()
    wait_until_used(client, second)


def test_each_address_of_a_name_is_an_endpoint(installation, driver_command, start_node, tmp_path):
    nodes = [start_node(host="127.0.0.2")]
    nodes.append(start_node(host="127.0.0.3", port=nodes[0].port))
    resolver_settings = make_resolver_environment(tmp_path, "127.0.0.2 nodes.test\n127.0.0.3 nodes.test\n")
    with Driver(driver_command, installation.environment | resolver_settings) as client:
        client.connect(f"nodes.test:{nodes[0].port}", failover_timeout_ms=FAILOVER_TIMEOUT_MS)
        for isolated, serving in (nodes, reversed(nodes)):
            isolated.state, serving.state = "isolated", "serving"
            wait_until_used(client, serving)
