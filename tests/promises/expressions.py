"""Builds and evaluates expressions, as docs/applications/expressions.md and tideline.proto define them."""

import operator
from collections.abc import Callable, Mapping
from fractions import Fraction

from stubs import Message, Operation, api

BINARY_OPERATORS: dict[str, Callable[[int, int], int]] = {
    "add": operator.add, "subtract": operator.sub, "min": min, "max": max, "equal": operator.eq,
    "not_equal": operator.ne, "less": operator.lt, "less_or_equal": operator.le}
# The field of an operation that each expression replaces.
REPLACED_FIELDS = {"amount_expression": "amount", "min_expression": "min", "max_expression": "max",
                   "value_expression": "integer_value"}


class ExpressionError(Exception):
    def __init__(self, reject_reason: int) -> None:
        self.reject_reason = reject_reason


def make_expression(name: str, *operands: Message | int) -> Message:
    return api.Expression(**{name: [api.Expression(constant=operand) if isinstance(operand, int) else operand
                                    for operand in operands]})


def make_reference(operation_index: int, default: int | None = None) -> Message:
    """Returns the integer of a GET, or `default` if that is set and the key is absent."""
    value = api.Expression(result_of=operation_index)
    if default is None:
        return value
    return make_expression("select", api.Expression(exists=operation_index), value, default)


def has_expressions(operation: Message) -> bool:
    return any(operation.HasField(name) for name in ("guard", "condition", *REPLACED_FIELDS))


def evaluate_expression(expression: Message, results: Mapping[int, object]) -> int:
    """`results` maps the index of each earlier GET to its value."""
    (descriptor, argument), = expression.ListFields()
    match descriptor.name:
        case "constant":
            value = argument
        case "exists":
            value = results[argument] is not None
        case "result_of":
            value = results[argument]
            if not isinstance(value, int):
                raise ExpressionError(api.MISSING_KEY if value is None else api.WRONG_TYPE)
        case "select":
            selected = argument[1 if evaluate_expression(argument[0], results) else 2]
            value = evaluate_expression(selected, results)
        case "multiply_divide":
            first, second, divisor = (evaluate_expression(operand, results) for operand in argument)
            if divisor == 0:
                raise ExpressionError(api.DIVISION_BY_ZERO)
            value = int(Fraction(first * second, divisor))
        case name:
            value = BINARY_OPERATORS[name](*(evaluate_expression(operand, results) for operand in argument))
    if not -(1 << 63) <= value < 1 << 63:
        raise ExpressionError(api.INTEGER_OVERFLOW)
    return int(value)


def resolve_operation(operation: Message, results: Mapping[int, object]) -> Message | None:
    """Returns `operation` with constants for its expressions, or None if it has no effect."""
    if operation.HasField("guard") and not evaluate_expression(operation.guard, results):
        return None
    if operation.kind == Operation.CHECK_CONDITION:
        if not evaluate_expression(operation.condition, results):
            raise ExpressionError(api.CHECK_FAILED)
        return None
    constants = {field: evaluate_expression(getattr(operation, name), results)
                 for name, field in REPLACED_FIELDS.items() if operation.HasField(name)}
    if not constants:
        return operation
    resolved = Operation()
    resolved.CopyFrom(operation)
    for field, value in constants.items():
        setattr(resolved, field, value)
    return resolved
