"""Building expressions. tests/client_cluster checks their values."""

import copy
import pickle

import pytest

from tideline import ReadHandle, Transaction
from tideline.v1 import tideline_pb2 as proto


def test_truth_test_raises() -> None:
    read = ReadHandle(0)
    for misuse in (lambda: bool(read), lambda: 0 < read < 9, lambda: min(read, 5), lambda: read in [1, 2]):
        with pytest.raises(TypeError, match="no truth value"):
            misuse()


def test_operands_must_be_64_bit_integers() -> None:
    read = ReadHandle(0)
    for misuse in (lambda: read * 0.5, lambda: read == b"text", lambda: read // 2, lambda: read + None):
        with pytest.raises(TypeError):
            misuse()
    with pytest.raises(ValueError, match="64-bit"):
        read + (1 << 63)


def test_node_limit_stops_exponential_growth() -> None:
    total = ReadHandle(0) + 1
    for _ in range(4):
        total += total
    with pytest.raises(ValueError, match="65 nodes; the limit is 64"):
        total + 1


def append_guarded_put(transaction: Transaction) -> Transaction:
    read = transaction.read("p", "i")
    return transaction.put("p", "j", read + 1).only_if(read.exists())


def test_extend_shifts_references() -> None:
    middle = Transaction().get("q", "").extend(append_guarded_put(Transaction()))
    extended = Transaction().get("r", "").extend(middle).delete("s", "").only_if(0)
    expected = append_guarded_put(Transaction().get("r", "").get("q", "")).delete("s", "").only_if(0)
    decode = proto.Transaction.FromString
    assert decode(extended.encode_operations()) == decode(expected.encode_operations())
    assert decode(extended.encode_operations()).operations[3].guard.exists == 2
    assert len(extended) == 5


def test_guard_needs_an_operation() -> None:
    with pytest.raises(ValueError, match="must follow"):
        Transaction().only_if(1)


def test_second_guard_is_refused() -> None:
    with pytest.raises(ValueError, match="has no guard"):
        Transaction().delete("alice", "balance").only_if(0).only_if(1)


def test_handle_of_another_transaction_is_refused_in_every_role() -> None:
    held = Transaction().read("payer", "hold")
    other = Transaction().get("payer", "limit").delete("p", "i")
    operations = other.encode_operations()
    for operand in (held, held.exists(), 1 + held.value_or(0)):
        for misuse in (
            lambda: other.add("p", "i", operand),
            lambda: other.add("p", "i", 1, min=operand),
            lambda: other.add("p", "i", 1, max=operand),
            lambda: other.put("p", "i", operand),
            lambda: other.put_stamped("p", "i", operand),
            lambda: other.check_equals("p", "i", operand),
            lambda: other.check("p", operand),
            lambda: other.only_if(operand),
            lambda: Transaction().check("p", operand),
        ):
            with pytest.raises(ValueError, match="another transaction"):
                misuse()
    assert other.encode_operations() == operations


def test_handle_is_valid_only_in_its_transaction_and_its_copies() -> None:
    original = Transaction().delete("p", "i").only_if(1)
    held = original.read("payer", "")
    for copy_object in (copy.copy, copy.deepcopy, lambda value: pickle.loads(pickle.dumps(value))):
        copy_object(original).check("p", held).check("p", copy_object(held))
    Transaction().extend(original).extend(original).check("p", held)
    # Operation 1 of this transaction gets the same key, but is not the handle's get.
    with pytest.raises(ValueError, match="another transaction"):
        Transaction().get("p", "a").get("payer", "").put("payer", "", 0).extend(original).check("p", held)
    shifted = Transaction().get("p", "a").get("p", "b").extend(original).check("p", ReadHandle(1))
    with pytest.raises(ValueError, match="another transaction"):
        shifted.check("p", held)


def test_expression_opts_out_of_numpy_operators() -> None:
    """NEP 13 specifies this attribute. NumPy is no dependency of the tests."""
    assert ReadHandle.__array_ufunc__ is None and type(ReadHandle(0) + 1).__array_ufunc__ is None
