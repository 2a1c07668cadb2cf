"""Both libraries apply each request exactly once while their node fails."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from local_cluster import LocalCluster

from tideline import Client, ClientOptions, Transaction


@pytest.mark.parametrize("fault", ["kill", "pause", "isolate"])
def test_requests_survive_fault_of_preferred_node(cluster: LocalCluster, client: Client, fault: str) -> None:
    increment = Transaction().add("virginia/counts", fault, 1).add("oregon/counts", fault, 1)
    client.execute(increment).require_commit()
    futures = [client.submit(increment) for _ in range(100)]
    cluster.run_command("cluster", "fault", fault, "virginia")
    futures += [client.submit(increment) for _ in range(100)]
    with ThreadPoolExecutor() as executor:
        # The command uses the C++ library.
        command = executor.submit(
            cluster.run_command, "add", "virginia/counts", fault, "1000", "--timeout", "120"
        )
        for future in futures:
            future.result().require_commit()
        command.result()
    cluster.run_command("cluster", "up")
    result = client.execute(Transaction().get("virginia/counts", fault).get("oregon/counts", fault))
    assert result.require_commit().values == {0: 1201, 1: 201}


def test_client_with_one_endpoint_survives_its_pause(cluster: LocalCluster) -> None:
    increment = Transaction().add("tokyo/counts", "discovery", 1)
    with Client(cluster.endpoints[0], ClientOptions(timeout=120)) as client:
        client.execute(increment).require_commit()
        cluster.run_command("cluster", "fault", "pause", "virginia")
        client.execute(increment).require_commit()
    cluster.run_command("cluster", "up")
