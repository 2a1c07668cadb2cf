import shutil

import pytest
from driver import Driver
from installation import INSTALLATIONS
from local_cluster import run_cluster
from scripted_node import ScriptedNode


def pytest_addoption(parser):
    parser.addoption("--library", required=True, choices=INSTALLATIONS)


def pytest_collection_modifyitems(config, items):
    def is_selected(item):
        return all(config.getoption("library") in marker.args for marker in item.iter_markers("libraries"))

    items[:] = filter(is_selected, items)


@pytest.fixture(scope="session")
def installation(pytestconfig, tmp_path_factory):
    library = pytestconfig.getoption("library")
    directory = tmp_path_factory.mktemp(library)
    yield INSTALLATIONS[library](directory)
    shutil.rmtree(directory)


@pytest.fixture(scope="session")
def driver_command(installation):
    return installation.build_driver()


@pytest.fixture(scope="session")
def driver(installation, driver_command):
    with Driver(driver_command, installation.environment) as driver:
        yield driver


@pytest.fixture
def client(driver):
    yield driver
    driver.close()


@pytest.fixture
def start_node(client):
    nodes = []

    def start_node(*script, **options):
        nodes.append(ScriptedNode(*script, **options))
        return nodes[-1]

    yield start_node
    try:
        # Another process may get the port of a stopped node.
        client.close()
    finally:
        for node in nodes:
            node.stop_server()


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("cluster"), "--round-trip-scale", "0.2") as cluster:
        yield cluster
