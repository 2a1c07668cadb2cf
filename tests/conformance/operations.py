"""Encodes the builder calls that a driver makes.

An operand is an int, bytes, or a tuple of an operator and its operands. ("read", 0) refers to the first
operation of the kind `read`. It is encoded as {kind, text, operands}.

The kind `copy` copies the transaction. An operation with `on_copy` goes to that copy, which is never
executed. The kind `guard` only applies its `guard` to the last operation.
"""

from driver import encode_bytes


def encode_operand(operand):
    if isinstance(operand, int):
        return {"kind": "integer", "text": str(operand), "operands": []}
    if isinstance(operand, bytes):
        return {"kind": "bytes", "text": operand.hex(), "operands": []}
    kind, *operands = operand
    text = str(operands.pop(0)) if kind in ("read", "exists", "value_or") else ""
    return {"kind": kind, "text": text, "operands": [encode_operand(child) for child in operands]}


def make_operation(kind, partition, item="", value=None, **members):
    """`members` are min, max, must_exist, guard, end, is_prefix, limit, reverse, rows and on_copy."""
    operation = dict(kind=kind, partition=partition, item=item, must_exist=False, on_copy=False)
    operation |= dict(end="", is_prefix=False, limit=0, reverse=False, rows=[]) | members
    if value is not None:
        operation["value"] = value
    for name in ("partition", "item", "end"):
        operation[name] = encode_bytes(operation[name])
    for name in operation.keys() & {"value", "min", "max", "guard"}:
        operation[name] = encode_operand(operation[name])
    operation["rows"] = [
        {"item": encode_bytes(item), "value": encode_operand(value)} for item, value in operation["rows"]
    ]
    return operation


DEPOSIT = make_operation("add", "ann", "balance", 5)
GET_BALANCE = make_operation("get", "ann", "balance")
