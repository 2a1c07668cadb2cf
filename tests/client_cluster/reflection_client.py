"""Calls a unary method with JSON, as grpcurl does: it knows the messages only from server reflection."""

import grpc
from google.protobuf import descriptor_pb2, descriptor_pool, empty_pb2, json_format, message_factory
from google.protobuf.unknown_fields import UnknownFieldSet

TIMEOUT_SECONDS = 60
# The number of both ServerReflectionRequest.file_containing_symbol and
# ServerReflectionResponse.file_descriptor_response. Debian ships no module for these messages.
FIELD_NUMBER = 4


def fetch_descriptors(channel: grpc.Channel, symbol: str) -> descriptor_pool.DescriptorPool:
    """Return the file that defines `symbol`, with its imports. `symbol` must have under 128 bytes."""
    call = channel.stream_stream("/grpc.reflection.v1alpha.ServerReflection/ServerReflectionInfo")
    request = bytes([FIELD_NUMBER << 3 | 2, len(symbol)]) + symbol.encode()
    (response,) = call(iter([request]), timeout=TIMEOUT_SECONDS)
    message = empty_pb2.Empty.FromString(response)
    fields = {field.field_number: field.data for field in UnknownFieldSet(message)}
    pool = descriptor_pool.DescriptorPool()
    # A FileDescriptorResponse has the encoding of a FileDescriptorSet, and lists a file before its imports.
    for file in reversed(descriptor_pb2.FileDescriptorSet.FromString(fields[FIELD_NUMBER]).file):
        pool.Add(file)
    return pool


def call_method(endpoint: str, method_path: str, request_json: str) -> str:
    """Call `method_path` ("package.Service/Method"), and return the response as JSON."""
    service_name, method_name = method_path.split("/")
    with grpc.insecure_channel(endpoint, [("grpc.enable_http_proxy", 0)]) as channel:
        pool = fetch_descriptors(channel, service_name)
        method = pool.FindServiceByName(service_name).methods_by_name[method_name]
        factory = message_factory.MessageFactory(pool)
        request = json_format.Parse(request_json, factory.GetPrototype(method.input_type)())
        response = channel.unary_unary(f"/{method_path}")(request.SerializeToString(), TIMEOUT_SECONDS)
        return json_format.MessageToJson(factory.GetPrototype(method.output_type).FromString(response))
