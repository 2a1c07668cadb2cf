"""The tutorial's payment program, against a scripted node."""

import subprocess
import sys

import pytest
from documentation import BLOCKS
from scripted_node import proto

pytestmark = pytest.mark.libraries("python")


def test_tutorial_does_not_take_an_expired_request_for_unpaid(installation, start_node):
    node = start_node([proto.Answer(outcome=proto.EXPIRED)])
    command = [sys.executable, "-B", "-c", BLOCKS["pay.py"], "order-1", "ann", "ben", "5"]
    environment = installation.environment | {"ENDPOINTS": node.address}
    assert "may be paid" in subprocess.check_output(command, env=environment, text=True)
