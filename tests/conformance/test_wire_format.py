"""What the libraries must encode alike, because a node compares the digests of a request's sends."""

import pytest
from operations import make_operation
from scripted_node import proto


def test_operands_of_a_comparison_keep_their_order(client, start_node, request):
    """An id that was stored before cluster version 6 matches only the order of its first send."""
    if request.config.getoption("library") == "python":
        pytest.skip("Python evaluates 5 == x as x == 5")
    node = start_node()
    client.connect(node)
    guarded = make_operation("delete", "ann", "hold", guard=("equal", 5, ("read", 0)))
    client.commit(make_operation("read", "ann", "limit"), guarded)
    assert node.sends[0].operations[1].guard == proto.Expression(equal=[dict(constant=5), dict(result_of=0)])
