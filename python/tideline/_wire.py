"""Encodes protobuf fields as bytes, which costs a fraction of building and serializing generated messages."""

import operator
from typing import SupportsIndex

# A str is encoded as UTF-8.
Bytes = bytes | str

# The varints of all sizes that keys and small values have.
_TABLE_SIZE = 0x800
_VARINTS = [
    bytes([value] if value < 0x80 else [value & 0x7F | 0x80, value >> 7]) for value in range(_TABLE_SIZE)
]


def make_varint_key(field_number: int) -> bytes:
    return encode_varint(field_number << 3)


def make_bytes_key(field_number: int) -> bytes:
    return encode_varint(field_number << 3 | 2)


def encode_varint(value: int) -> bytes:
    """`value` must not be negative."""
    if value < _TABLE_SIZE:
        return _VARINTS[value]
    if value < 1 << 14:
        return (value << 1 & 0x7F00 | value & 0x7F | 0x80).to_bytes(2, "little")
    if value < 1 << 21:
        return (value << 2 & 0x7F0000 | value << 1 & 0x7F00 | value & 0x7F | 0x8080).to_bytes(3, "little")
    digits = bytearray()
    while value >= 0x80:
        digits.append(value & 0x7F | 0x80)
        value >>= 7
    digits.append(value)
    return bytes(digits)


def encode_sint64(value: int) -> bytes:
    value = operator.index(value)
    if not -(1 << 63) <= value < 1 << 63:
        raise ValueError(f"{value} does not fit in a signed 64-bit integer")
    return encode_varint(value << 1 ^ value >> 63)


def encode_text(text: Bytes) -> bytes:
    if isinstance(text, str):
        return text.encode()
    if not isinstance(text, bytes):
        raise TypeError(f"the argument is {type(text).__name__}; expected bytes or str")
    return text


def convert_value(value: Bytes | SupportsIndex) -> bytes | int:
    """Return the value that a key holds after a put of `value`."""
    if isinstance(value, (bytes, str)):
        return encode_text(value)
    if not hasattr(value, "__index__"):
        raise TypeError(f"value is {type(value).__name__}; expected bytes, str or int")
    return operator.index(value)


def encode_field(key: bytes, contents: bytes) -> bytes:
    """Return a length-delimited field."""
    return b"".join((key, encode_varint(len(contents)), contents))
