from collections.abc import Iterator

import pytest
from local_cluster import LocalCluster, run_cluster

from tideline import Client, ClientOptions


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[LocalCluster]:
    with run_cluster(tmp_path_factory.mktemp("cluster")) as cluster:
        yield cluster


@pytest.fixture
def client(cluster: LocalCluster) -> Iterator[Client]:
    with Client(cluster.endpoints, ClientOptions(timeout=120)) as client:
        yield client
