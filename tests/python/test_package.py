import subprocess
from pathlib import Path

import pytest
from google.protobuf import descriptor_pb2

from tideline import ScanRange, Transaction
from tideline.v1 import tideline_pb2 as proto


def test_generated_messages_match_proto_file(tmp_path: Path) -> None:
    proto_directory = Path(__file__).parents[2] / "proto"
    subprocess.run(
        ["protoc", f"-I{proto_directory}", f"-o{tmp_path}/set", "tideline/v1/tideline.proto"], check=True
    )
    (expected,) = descriptor_pb2.FileDescriptorSet.FromString((tmp_path / "set").read_bytes()).file

    def list_fields(file: descriptor_pb2.FileDescriptorProto) -> list[object]:
        """Return the enums, and the fields of the messages that the library uses."""
        used_names = (
            *("Operation", "Expression", "Entry", "Transaction", "ExecuteBatch"),
            *("Result", "Answer", "AnswerBatch", "ClusterDescription"),
        )
        messages = [message for message in file.message_type if message.name in used_names]
        fields = [(field.name, field.number, field.type) for message in messages for field in message.field]
        return [*fields, *file.enum_type, *(enum for message in messages for enum in message.enum_type)]

    actual = descriptor_pb2.FileDescriptorProto.FromString(proto.DESCRIPTOR.serialized_pb)
    advice = "run scripts/generate-stubs.sh"
    assert list_fields(actual) == list_fields(expected), advice


@pytest.mark.parametrize("amount", [2**63, 1.5, None])
def test_invalid_amount_leaves_transaction_unchanged(amount: int) -> None:
    transaction = Transaction()
    with pytest.raises((TypeError, ValueError)):
        transaction.add("p", "i", amount)
    assert len(transaction) == 0 and not transaction.has_writes


@pytest.mark.parametrize(
    "prefix, expected_end", [(b"h/", b"h0"), (b"a\xff", b"b"), (b"\xff", b""), (b"", b"")]
)
def test_prefix_range_carries_over_maximum_bytes(prefix: bytes, expected_end: bytes) -> None:
    assert ScanRange.from_prefix(prefix).end == expected_end
