"""Generates the Python stubs from tideline.proto at import, as in docs/applications/grpc.md."""

import importlib
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any, TypeAlias

Message: TypeAlias = Any

with tempfile.TemporaryDirectory() as output_directory:
    subprocess.run(
        ["protoc", f"-I{Path(__file__).resolve().parents[2] / 'proto'}", f"--python_out={output_directory}",
         f"--grpc_out={output_directory}", f"--plugin=protoc-gen-grpc={shutil.which('grpc_python_plugin')}",
         "tideline/v1/tideline.proto"], check=True)
    sys.path.insert(0, output_directory)
    api: Any = importlib.import_module("tideline.v1.tideline_pb2")
    services: Any = importlib.import_module("tideline.v1.tideline_pb2_grpc")
    sys.path.remove(output_directory)

Operation: Any = api.Operation


def make_operation(kind: int, partition: bytes, item: bytes = b"", **fields: Any) -> Message:
    return Operation(kind=kind, partition=partition, item=item, **fields)


def make_look_up(transaction: Message) -> Message:
    """Returns the LOOK_UP transaction for the request id of `transaction`."""
    is_scoped = transaction.id_scope == api.ID_SCOPE_PARTITION
    partition = transaction.id_partition if is_scoped else transaction.operations[0].partition
    return api.Transaction(operations=[make_operation(Operation.LOOK_UP, partition, transaction.request_id)])
