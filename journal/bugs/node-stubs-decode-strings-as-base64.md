# Raw Node.js stubs decode a string id as base64

**Found by** a review (a model). **No fix is possible** in the cluster or in its `.proto`. The TypeScript library is not affected.

**Symptom.** With `@grpc/proto-loader`, the ids `"order10001"` and `"order10002"` become one, and the second of two equal payments is reported as a duplicate.

**Cause.** protobuf.js follows Protobuf's JSON mapping, in which a string for a `bytes` field is base64. Ten digits give seven bytes, so four bits are dropped in the application's process.

**Proof.** Both strings, and `Buffer.from("order10001", "base64")`, which is a valid binary id, are sent as the same bytes, `0a07a2b75eaf5d34d3`. So the second payment equals a resend of the first, which a node must not apply, and the first equals a
correct request, which it must not refuse. A misspelt field leaves no trace in the request at all. That leaves the schema, which was tried with proto-loader 0.8.1 and protobuf.js 7.6.6:

| Change | Result |
|---|---|
| `string request_id` | The two strings differ. But the buffers `8001` and `8101` both become `efbfbd01`, so the documented binary ids collide instead. Python's stubs refuse a binary id. |
| A second field, `string requestId` | Both `protoc` and the loader refuse the duplicate name. |
| A second field with `json_name = "requestId"` | The loader ignores the option, and the ids still collide. |
| A message around the id | A string throws, but every `Buffer` becomes the empty id. |

Each schema that changes anything breaks the programs that follow the manual and pass a `Buffer`. The manual's example does that, and the library encodes strings as UTF-8.
