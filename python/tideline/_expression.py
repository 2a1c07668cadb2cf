"""Integers that the cluster computes from constants and the earlier gets of a transaction."""

from typing import NoReturn, Union

from google.protobuf.message import Message

from ._wire import encode_field, encode_sint64, encode_varint, make_bytes_key, make_varint_key
from .v1 import tideline_pb2 as proto

_Message = proto.Expression

_MAX_NODE_COUNT = 64
_CONSTANT_KEY = make_varint_key(_Message.CONSTANT_FIELD_NUMBER)
_RESULT_OF_KEY = make_varint_key(_Message.RESULT_OF_FIELD_NUMBER)
_EXISTS_KEY = make_varint_key(_Message.EXISTS_FIELD_NUMBER)

Operand = Union["Expression", int]
# The operation index and the unique id of each get that a transaction must have to use an expression. Another
# get of the same key may follow other writes, and have another value.
_RequiredGets = frozenset[tuple[int, int]]


class Expression:
    """An immutable formula of 64-bit integers. An overflow or a division by zero rejects the transaction.

    A condition is true unless it is 0, and a comparison is 1 or 0. The operators &, | and ~ are logical. The
    expressions of one operation may have 64 nodes together: one for each constant, get and operator.
    """

    __slots__ = ("encoded_message", "node_count", "required_gets")
    # Makes a NumPy integer on the left of an operator defer to the reflected method of this class.
    __array_ufunc__ = None

    def __init__(
        self, encoded_message: bytes, node_count: int = 1, required_gets: _RequiredGets = frozenset()
    ) -> None:
        """Expressions come from Transaction.read and from operators, not from this constructor."""
        # The serialized tideline.v1.Expression.
        self.encoded_message = encoded_message
        self.node_count = node_count
        self.required_gets = required_gets

    def __bool__(self) -> NoReturn:
        raise TypeError(
            "an Expression has no truth value until the cluster evaluates it; use &, | and ~ instead of and, "
            "or, not and a < x < b, and tideline.select, minimum and maximum instead of if, min and max"
        )

    def __repr__(self) -> str:
        return f"Expression({' '.join(str(_Message.FromString(self.encoded_message)).split())})"

    def __add__(self, other: Operand) -> "Expression":
        return _apply_operator(_Message.ADD_FIELD_NUMBER, self, other)

    def __radd__(self, other: int) -> "Expression":
        return _apply_operator(_Message.ADD_FIELD_NUMBER, other, self)

    def __sub__(self, other: Operand) -> "Expression":
        return _apply_operator(_Message.SUBTRACT_FIELD_NUMBER, self, other)

    def __rsub__(self, other: int) -> "Expression":
        return _apply_operator(_Message.SUBTRACT_FIELD_NUMBER, other, self)

    def __neg__(self) -> "Expression":
        return 0 - self

    def __mul__(self, other: Operand) -> "Expression":
        return multiply_divide(self, other, 1)

    def __rmul__(self, other: int) -> "Expression":
        return multiply_divide(other, self, 1)

    def __eq__(self, other: Operand) -> "Expression":  # type: ignore[override]
        return _apply_operator(_Message.EQUAL_FIELD_NUMBER, self, other)

    def __ne__(self, other: Operand) -> "Expression":  # type: ignore[override]
        return _apply_operator(_Message.NOT_EQUAL_FIELD_NUMBER, self, other)

    def __lt__(self, other: Operand) -> "Expression":
        return _apply_operator(_Message.LESS_FIELD_NUMBER, self, other)

    def __le__(self, other: Operand) -> "Expression":
        return _apply_operator(_Message.LESS_OR_EQUAL_FIELD_NUMBER, self, other)

    def __gt__(self, other: Operand) -> "Expression":
        return _apply_operator(_Message.LESS_FIELD_NUMBER, other, self)

    def __ge__(self, other: Operand) -> "Expression":
        return _apply_operator(_Message.LESS_OR_EQUAL_FIELD_NUMBER, other, self)

    def __and__(self, other: Operand) -> "Expression":
        return select(self, _convert_operand(other) != 0, 0)

    def __rand__(self, other: int) -> "Expression":
        return _convert_operand(other) & self

    def __or__(self, other: Operand) -> "Expression":
        return select(self, 1, _convert_operand(other) != 0)

    def __ror__(self, other: int) -> "Expression":
        return _convert_operand(other) | self

    def __invert__(self) -> "Expression":
        return self == 0


class ReadHandle(Expression):
    """A get of the transaction that the expression is used in. Transaction.read returns one.

    As an Expression it is the integer that the get returns, and rejects the transaction if the key is absent
    or holds bytes. Any other transaction than its own, or a copy of that, refuses it with ValueError.
    """

    __slots__ = ("index",)

    def __init__(self, index: int) -> None:
        """Refer to whichever get has `index`, in any transaction."""
        if not 0 <= index < 1 << 32:
            raise ValueError(f"index is {index}; it must be the operation index of a get")
        super().__init__(_RESULT_OF_KEY + encode_varint(index))
        # The key of the get's value in a result's `values`.
        self.index = index

    def exists(self) -> Expression:
        """Return a condition that is true if the key holds a value of either type."""
        return Expression(_EXISTS_KEY + encode_varint(self.index), required_gets=self.required_gets)

    def value_or(self, default: Operand) -> Expression:
        """Return the integer, or `default` if the key is absent."""
        return select(self.exists(), self, default)


def get_cluster_time() -> Expression:
    """Return the cluster's time in microseconds since 1970, as it is when the operation executes."""
    return Expression(_Message(now=True).SerializeToString())


def minimum(left: Operand, right: Operand) -> Expression:
    return _apply_operator(_Message.MIN_FIELD_NUMBER, left, right)


def maximum(left: Operand, right: Operand) -> Expression:
    return _apply_operator(_Message.MAX_FIELD_NUMBER, left, right)


def multiply_divide(value: Operand, multiplier: Operand, divisor: Operand) -> Expression:
    """The product is exact, and the quotient is rounded towards zero, unlike that of //."""
    return _apply_operator(_Message.MULTIPLY_DIVIDE_FIELD_NUMBER, value, multiplier, divisor)


def select(condition: Operand, if_true: Operand, if_false: Operand) -> Expression:
    """The operand that is not selected cannot fail."""
    return _apply_operator(_Message.SELECT_FIELD_NUMBER, condition, if_true, if_false)


def encode_operand(key: bytes, operand: Operand) -> bytes:
    """Return a field of the type tideline.v1.Expression."""
    return encode_field(key, _convert_operand(operand).encoded_message)


def shift_references(message: Message, offset: int) -> None:
    """Add `offset` to the get indices of all expressions in `message`."""
    for field, value in message.ListFields():
        if field.message_type is not None:
            for child in [value] if isinstance(value, Message) else value:
                shift_references(child, offset)
        elif isinstance(message, _Message) and field.name in ("result_of", "exists"):
            setattr(message, field.name, value + offset)


def _convert_operand(operand: Operand) -> Expression:
    return operand if isinstance(operand, Expression) else Expression(_CONSTANT_KEY + encode_sint64(operand))


def _apply_operator(field_number: int, *operands: Operand) -> Expression:
    key = make_bytes_key(field_number)
    encoded_message, node_count = b"", 1
    required_gets: _RequiredGets = frozenset()
    for operand in map(_convert_operand, operands):
        encoded_message += encode_field(key, operand.encoded_message)
        node_count += operand.node_count
        required_gets |= operand.required_gets
    if node_count > _MAX_NODE_COUNT:
        raise ValueError(f"the expression has {node_count} nodes; the limit is {_MAX_NODE_COUNT}")
    return Expression(encoded_message, node_count, required_gets)
