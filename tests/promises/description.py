"""Checks Describe, the placement of shards and partitions, stamps, and gRPC's health and reflection."""

import struct
import time
from collections.abc import Iterator

from client import PROGRESS_TIMEOUT_SECONDS, Client, open_channel
from limits import compare_values, execute_transaction, make_put, make_transaction
from local_cluster import LocalCluster

# The encodings of HealthCheckResponse{status: SERVING} and ServerReflectionRequest{list_services: ""}.
SERVING_RESPONSE = b"\x08\x01"
LIST_SERVICES_REQUEST = b"\x3a\x00"


def check_placement(cluster: LocalCluster, client: Client) -> Iterator[str]:
    """Shard i has its home at site i modulo the site count, and a prefix selects a shard of its site."""
    description = client.describe_cluster(client.nodes[0])
    sites = list(description.sites)
    yield from compare_values("described nodes",
                              {node.name: node.client_address for node in description.nodes},
                              {name: node["client_address"] for name, node in cluster.nodes.items()})
    for index, shard in enumerate(description.shards):
        replica_sites = [cluster.nodes[name]["site"] for name in shard.replicas]
        yield from compare_values(f"home and site count of shard {index}",
                                  (replica_sites[0], len(set(replica_sites))), (sites[index % len(sites)], 3))
    for site in sites:
        put = make_put(b"", partition=f"{site}/home".encode())
        answer = execute_transaction(client, make_transaction(put))
        clock, shard, term = struct.unpack(">QHI", answer.stamp)
        yield from compare_values(f"home of the shard in a stamp of {site}/", sites[shard % len(sites)], site)
        if term == 0 or abs(clock / 1e6 - time.time()) > 3600:
            yield f"the stamp {answer.stamp.hex()} has no term, or not the time of day"


def check_standard_services(cluster: LocalCluster) -> Iterator[str]:
    address = next(iter(cluster.nodes.values()))["client_address"]
    options = {"timeout": PROGRESS_TIMEOUT_SECONDS, "wait_for_ready": True}
    with open_channel(address, cluster.load_credentials("client-client")) as channel:
        response = channel.unary_unary("/grpc.health.v1.Health/Check")(b"", **options)
        yield from compare_values("health", response, SERVING_RESPONSE)
        reflect = channel.stream_stream("/grpc.reflection.v1alpha.ServerReflection/ServerReflectionInfo")
        response = b"".join(reflect(iter([LIST_SERVICES_REQUEST]), **options))
        yield from compare_values("reflection lists the service", b"tideline.v1.Tideline" in response, True)
