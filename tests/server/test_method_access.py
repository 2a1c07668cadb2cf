"""Calls every gRPC method on a node and on an archiver, with each kind of caller."""

import shutil
import subprocess
import tomllib

import pytest
from archive_support import find_free_ports, run_tideline
from google.protobuf import descriptor_pb2, descriptor_pool, message_factory, text_format
from grpc import StatusCode
from local_cluster import SOURCE_DIRECTORY
from secure_cluster import (
    FULL_GRANT,
    LIST_SERVICES_REQUEST,
    REFLECTION_METHOD,
    get_first_status,
    run_secure_cluster,
    start_call,
)

GRANTS = {
    "admin": FULL_GRANT,
    "client": FULL_GRANT,
    "revoked": FULL_GRANT,
    "reader": ([""], []),
    "writer": ([], [""]),
    "narrow": (["tokyo/"], ["tokyo/"]),
    "empty": ([], []),
}
NODE = {"node-virginia-1"}
ADMINS = {"admin-admin", "admin-reader", "admin-writer", "admin-narrow", "admin-empty"}
CLIENTS = ADMINS | {"client-client", "client-reader", "client-writer", "client-narrow", "client-empty"}
READING_ADMINS = {"admin-admin", "admin-reader"}
READING_CLIENTS = READING_ADMINS | {"client-client", "client-reader"}
WRITING_ADMINS = {"admin-admin", "admin-writer"}
WITHOUT_RIGHTS = {"client-unlisted", "admin-unlisted", "node-removed", "no-identity"}
REVOKED = {"client-revoked", "admin-revoked"}
# The empty name stands for no certificate.
FAILING_HANDSHAKE = {"", "other-authority", "expired"}
CALLERS = CLIENTS | NODE | WITHOUT_RIGHTS | REVOKED | FAILING_HANDSHAKE

# The callers that each method admits. A node must have a row for every method in proto/.
NODE_CALLERS = {
    REFLECTION_METHOD: CLIENTS | NODE,
    "/grpc.health.v1.Health/Check": CLIENTS | NODE,
    "/grpc.health.v1.Health/Watch": CLIENTS | NODE,
    "/tideline.v1.Tideline/Execute": CLIENTS,
    "/tideline.v1.Tideline/ExecuteStream": CLIENTS,
    "/tideline.v1.Tideline/LookUp": CLIENTS,
    "/tideline.v1.Tideline/Describe": CLIENTS,
    "/tideline.v1.Feed/ReadFeed": READING_CLIENTS,
    "/tideline.v1.Admin/GetStatus": ADMINS,
    "/tideline.v1.Admin/MoveLeader": ADMINS,
    "/tideline.v1.Admin/RequestDigest": ADMINS,
    "/tideline.v1.Admin/RequestFlush": ADMINS,
    "/tideline.v1.Diagnostics/GetLoad": ADMINS,
    "/tideline.v1.Replica/ReadEpochs": READING_ADMINS,
    "/tideline.v1.Replica/PollEpochs": READING_ADMINS,
    "/tideline.v1.Replica/OpenCheckpoint": READING_ADMINS,
    "/tideline.v1.Replica/ReadTable": READING_ADMINS,
    "/tideline.v1.Replica/AnnounceFeed": READING_ADMINS,
    "/tideline.v1.Replica/ReportArchivedEpochs": READING_ADMINS,
    "/tideline.v1.Retention/GetRetention": ADMINS,
    "/tideline.v1.Retention/UpdateRetention": WRITING_ADMINS,
    "/tideline.v1.TopologyAdmin/GetTopology": ADMINS | NODE,
    "/tideline.v1.TopologyAdmin/ChangeTopology": ADMINS,
    "/tideline.v1.TopologyAdmin/GetMoves": ADMINS,
    "/tideline.v1.TopologyAdmin/OfferTopology": NODE,
}
# An archiver implements no other method.
ARCHIVER_CALLERS = {REFLECTION_METHOD: CLIENTS, "/tideline.v1.Feed/ReadFeed": READING_CLIENTS}
# Other requests have only their cluster_id, if any. An admitted one may still be invalid.
REQUEST_TEXTS = {"/tideline.v1.Replica/PollEpochs": "requests {}"}
REFUSALS = {
    StatusCode.PERMISSION_DENIED,
    StatusCode.UNAUTHENTICATED,
    StatusCode.UNIMPLEMENTED,
    StatusCode.CANCELLED,
}


@pytest.fixture(scope="module")
def request_classes(tmp_path_factory):
    """Map the path of each method in proto/ to the class of its request."""
    output_file = tmp_path_factory.mktemp("proto") / "descriptors"
    proto_directory = SOURCE_DIRECTORY / "proto"
    command = ["protoc", f"-I{proto_directory}", "--include_imports", f"--descriptor_set_out={output_file}"]
    subprocess.run([*command, *proto_directory.rglob("*.proto")], check=True)
    pool = descriptor_pool.DescriptorPool()
    factory = message_factory.MessageFactory(pool)
    classes = {}
    for file in descriptor_pb2.FileDescriptorSet.FromString(output_file.read_bytes()).file:
        pool.Add(file)
        for service in pool.FindFileByName(file.name).services_by_name.values():
            for method in service.methods:
                classes[f"/{service.full_name}/{method.name}"] = factory.GetPrototype(method.input_type)
    return classes


def create_invalid_certificates(tls_directory, other_directory):
    run_tideline("certificates", "--tls-dir", other_directory, "--admin", "admin")
    for extension in ("crt", "key"):
        source = other_directory / f"admin-admin.{extension}"
        shutil.copy(source, tls_directory / f"other-authority.{extension}")
    request_command = ["openssl", "req", "-new", "-key", "admin-admin.key", "-subj", "/CN=admin"]
    request = subprocess.check_output(
        [*request_command, "-addext", "subjectAltName=URI:tideline://admin/admin"], cwd=tls_directory
    )
    for name, extensions, day_count in (("no-identity", "none", "1"), ("expired", "copy", "-1")):
        command = ["openssl", "x509", "-req", "-CA", "ca.crt", "-CAkey", "ca.key", "-out", f"{name}.crt"]
        command += ["-copy_extensions", extensions, "-days", day_count]
        subprocess.run(command, input=request, cwd=tls_directory, check=True)
        shutil.copy(tls_directory / "admin-admin.key", tls_directory / f"{name}.key")


def add_and_remove_node(cluster, config_file):
    peer_port, client_port = find_free_ports(2)
    config_file.write_text(
        f'{cluster.config_text}\n[[nodes]]\nname = "removed"\nsite = "tokyo"\ndata_directory = "removed"\n'
        f'peer_address = "127.0.0.1:{peer_port}"\nclient_address = "127.0.0.1:{client_port}"\n'
    )
    run_tideline("certificates", "--config", config_file)
    for command in ("add-node", "remove-node"):
        run_tideline(command, "removed", "--config", config_file, "--timeout=2m")
    cluster.run_command("status", "--wait=2m")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("cluster")
    with run_secure_cluster(directory, "--archive", directory / "archive") as cluster:
        cluster.create_certificates(*GRANTS, "unlisted")
        create_invalid_certificates(cluster.tls_directory, directory / "other")
        add_and_remove_node(cluster, cluster.directory / "grown.toml")
        cluster.reload_rules(GRANTS, REVOKED)
        yield cluster


def make_request(method, request_classes, cluster_id):
    if method == REFLECTION_METHOD:
        return LIST_SERVICES_REQUEST
    request = text_format.Parse(REQUEST_TEXTS.get(method, ""), request_classes[method]())
    if "cluster_id" in request.DESCRIPTOR.fields_by_name:
        request.cluster_id = cluster_id
    return request.SerializeToString()


def get_expected_refusal(method, caller, admitted_callers):
    """Return None if the server must admit the call."""
    if caller in FAILING_HANDSHAKE:
        return StatusCode.UNAVAILABLE
    if method not in admitted_callers:
        return StatusCode.UNIMPLEMENTED
    if caller in admitted_callers[method]:
        return None
    if method == REFLECTION_METHOD:
        return StatusCode.CANCELLED
    return StatusCode.UNAUTHENTICATED if caller in REVOKED else StatusCode.PERMISSION_DENIED


def test_every_method_has_an_expectation(request_classes):
    assert NODE_CALLERS.keys() == {REFLECTION_METHOD, *request_classes}


@pytest.mark.parametrize("caller", sorted(CALLERS))
@pytest.mark.parametrize("server", ["node", "archiver"])
def test_server_admits_only_the_expected_callers(cluster, request_classes, server, caller):
    admitted_callers = NODE_CALLERS if server == "node" else ARCHIVER_CALLERS
    cluster_id = tomllib.loads(cluster.config_text)["cluster_id"]
    address = cluster.endpoints[0] if server == "node" else cluster.find_feed_address()
    has_connection = caller not in FAILING_HANDSHAKE
    refusals, expected_refusals = {}, {}
    with cluster.open_channel(address, caller) as channel:
        for method in NODE_CALLERS:
            request = make_request(method, request_classes, cluster_id)
            call = start_call(channel, method, [request], wait_for_ready=has_connection)
            status = get_first_status(call)
            call.cancel()
            expected_refusals[method] = get_expected_refusal(method, caller, admitted_callers)
            # A busy server may be unavailable to an admitted call.
            refusals[method] = status if status in REFUSALS or not has_connection else None
    assert refusals == expected_refusals
