"""Checks that the code generators of other languages give every field of the API a usable name."""

import keyword
import subprocess
from pathlib import Path

import pytest
from google.protobuf import descriptor_pb2

PROTO_DIRECTORY = Path(__file__).parents[2] / "proto"

# protobuf.js reads a field as a property, so an unset field with such a name has the inherited value.
JAVASCRIPT_MEMBERS = {
    "constructor", "hasOwnProperty", "isPrototypeOf", "propertyIsEnumerable", "toJSON", "toLocaleString",
    "toString", "valueOf",
}
# protoc-gen-go appends an underscore to a field that has the name of a method.
GO_METHODS = {
    "Descriptor", "ExtensionMap", "ExtensionRangeArray", "Marshal", "ProtoMessage", "ProtoReflect", "Reset",
    "String", "Unmarshal",
}


def convert_to_pascal_case(name):
    return "".join(word.capitalize() for word in name.split("_"))


def list_messages(message):
    """Yield `message` and its nested messages, except the entries of maps."""
    if not message.options.map_entry:
        yield message
    for nested_message in message.nested_type:
        yield from list_messages(nested_message)


def find_message_conflicts(message, java_source):
    go_getters = {"Get" + convert_to_pascal_case(field.name) for field in message.field}
    for field in message.field:
        pascal_name = convert_to_pascal_case(field.name)
        # The Java generator adds an underscore or the field number to the accessors of a conflicting field.
        java_getter = f"get{pascal_name}{'Count' if field.label == field.LABEL_REPEATED else ''}()"
        has_conflict = {
            "JavaScript": field.json_name in JAVASCRIPT_MEMBERS,
            "Go": pascal_name in GO_METHODS | go_getters,
            "Java": java_getter not in java_source or f"get{pascal_name}{field.number}(" in java_source,
            "Python": keyword.iskeyword(field.name),
        }
        yield from ((language, field.name) for language in has_conflict if has_conflict[language])


def find_conflicts(proto_directory, output_directory):
    """Return (language, field name) for each unusable name in the .proto files of `proto_directory`."""
    subprocess.run(
        ["protoc", f"-I{proto_directory}", f"-o{output_directory}/set", f"--java_out={output_directory}",
         *proto_directory.glob("tideline/**/*.proto")],
        check=True,
    )
    java_sources = [path.read_text() for path in output_directory.rglob("*.java")]
    conflicts = set()
    for file in descriptor_pb2.FileDescriptorSet.FromString((output_directory / "set").read_bytes()).file:
        for outer_message in file.message_type:
            java_source = "".join(text for text in java_sources if f" class {outer_message.name} " in text)
            for message in list_messages(outer_message):
                conflicts.update(find_message_conflicts(message, java_source))
    return conflicts


def test_api_has_no_conflicting_field_name(tmp_path):
    assert find_conflicts(PROTO_DIRECTORY, tmp_path) == set()


@pytest.mark.parametrize(
    "fields, expected_conflict",
    [
        ("uint32 value_of = 1;", ("JavaScript", "value_of")),
        ("bool reset = 1;", ("Go", "reset")),
        ("bool row = 1; bool get_row = 2;", ("Go", "get_row")),
        ("uint32 cached_size = 1;", ("Java", "cached_size")),
        ("repeated bytes rows = 1; uint32 rows_count = 2;", ("Java", "rows_count")),
        ("bytes from = 1;", ("Python", "from")),
    ],
)
def test_finds_conflicting_field_name(tmp_path, fields, expected_conflict):
    (tmp_path / "tideline").mkdir()
    (tmp_path / "tideline/example.proto").write_text(f'syntax = "proto3"; message Sample {{ {fields} }}')
    assert expected_conflict in find_conflicts(tmp_path, tmp_path)
