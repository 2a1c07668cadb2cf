"""Each request applies exactly once while the preferred node of a real cluster fails."""

import pytest
from local_cluster import run_cluster
from operations import make_operation
from test_tls import make_tls_options


@pytest.fixture(scope="module", params=["no_grants", "narrow_grant"])
def cluster_and_options(request, tmp_path_factory):
    flags = ["--round-trip-scale", "0.2", *(["--tls"] if request.param == "narrow_grant" else [])]
    with run_cluster(tmp_path_factory.mktemp("cluster"), *flags) as cluster:
        if request.param == "narrow_grant":
            cluster.set_grant(["virginia/", "oregon/"], ["virginia/", "oregon/"])
        yield cluster, dict(tls=make_tls_options(cluster)) if request.param == "narrow_grant" else {}


@pytest.mark.parametrize("fault", ["kill", "pause", "isolate"])
def test_requests_apply_once(client, cluster_and_options, fault):
    cluster, options = cluster_and_options
    partitions = ("virginia/counts", "oregon/counts")
    increment = [make_operation("add", partition, fault, 1) for partition in partitions]
    client.connect(*cluster.endpoints, failover_timeout_ms=1000, **options)
    client.commit(*increment)
    calls = [client.submit(*increment, provisional=True) for _ in range(100)]
    cluster.run_command("cluster", "fault", fault, "virginia")
    calls += [client.submit(*increment, provisional=True) for _ in range(100)]
    for call in calls:
        assert call.wait_for_result().outcome == "committed"
        assert set(call.history[::2]) <= {"committed"} and set(call.history[1::2]) <= {"rollback"}
    cluster.run_command("cluster", "up")
    result = client.commit(*(make_operation("get", partition, fault) for partition in partitions))
    assert result.values == {0: 201, 1: 201}
