# Bug 165: in Node.js, an expression added the wrong result

**How it showed.** `@grpc/proto-loader` names the field `value_of` as `valueOf`. Every object inherits that function, so the encoder saw the field as set in
every `Expression`, and wrote it as 0. A constant was invalid, and a reference to operation 1 became one to operation 0.

**Fix.** The field is `result_of`, with the same number. `tests/python/test_field_names.py` checks all fields against the inherited members of JavaScript, the methods
of Go's messages and Python's keywords. For Java it runs the generator and looks for altered accessors. No other field conflicts.

| Rejected | Why |
|---|---|
| A `json_name` | protobuf.js derives the property from the field's name. |
| Documenting `keepCase: true` | The default would still move the wrong amount. |
| Accepting `value_of` in `tideline execute` | It is code for old files only. The parser's error names the field and its line. |

## An `ADD` without an amount

protobuf.js also drops a misspelt property, so a capture deleted its hold and added 0. `amount` now has presence, and a node refuses an `ADD` that has neither it
nor `amount_expression`. The libraries of all three releases encode the field by hand, also for 0, so they are not affected. Stubs of an earlier `.proto` omit a 0, and
those bytes equal the faulty ones, so such programs have an upgrade step. A second enum value for `ADD` would have told them apart, but new clients could then not use old nodes.
