"""The data commands of the tideline program, against a scripted node."""

import subprocess
import uuid

import pytest
from driver import TIMEOUT_SECONDS
from local_cluster import BUILD_DIRECTORY
from scripted_node import BROKEN_STREAM, SNAPSHOT, UNAVAILABLE, UNKNOWN, proto

# The program uses this library.
pytestmark = pytest.mark.libraries("cpp")

DENIED = proto.Answer(outcome=proto.DENIED, error_message="no grant")
EXPIRED = proto.Answer(outcome=proto.EXPIRED, error_message="too old")


def run_command(node, *arguments, input_text=""):
    flags = ["--endpoint", node.address, "--timeout", str(TIMEOUT_SECONDS)]
    command = [BUILD_DIRECTORY / "tideline", *arguments, *flags]
    return subprocess.run(command, input=input_text, capture_output=True, text=True)


@pytest.mark.parametrize("last_answer", [DENIED, EXPIRED], ids=["denied", "expired"])
@pytest.mark.parametrize("lost_answer", [UNKNOWN, BROKEN_STREAM], ids=["unknown", "broken_stream"])
def test_write_that_may_have_committed_is_unknown_and_names_its_id(start_node, lost_answer, last_answer):
    node = start_node([lost_answer], [last_answer])
    process = run_command(node, "transfer", "ann", "ben", "30")
    assert process.returncode == 4
    assert str(uuid.UUID(node.sends[0].request_id.decode())) in process.stderr


@pytest.mark.parametrize("script", [[[DENIED]], [[UNAVAILABLE], [DENIED]]])
def test_write_without_any_effect_is_denied(start_node, script):
    process = run_command(start_node(*script), "transfer", "ann", "ben", "30")
    assert (process.returncode, process.stderr) == (1, "tideline: denied: no grant\n")


def test_execute_combines_the_token_with_the_read_options_of_its_file(start_node):
    node = start_node([SNAPSHOT])
    text = 'operations {kind: CHECK_EXISTS partition: "ann"} read_options {mode: LOCAL %s}'
    token_flags = ["--token", "6162"]
    for field, flags in (("", token_flags), ('token: "ab"', []), ('token: "ab"', token_flags)):
        assert run_command(node, "execute", "-", *flags, input_text=text % field).returncode == 0
        assert node.sends[-1].read_options == proto.ReadOptions(mode=proto.ReadOptions.LOCAL, token=b"ab")
    process = run_command(node, "execute", "-", *token_flags, input_text=text % 'token: "cd"')
    assert process.returncode == 1 and "--token differs" in process.stderr
