"""Runs docs/applications/recipes.md as printed, and the program of the README."""

import importlib
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from documentation import BLOCKS

from tideline import Rejected, RejectReason, Transaction


@pytest.fixture(autouse=True)
def install_recipes(tmp_path, monkeypatch):
    for name in ("recipes.py", "hold_expiry.py", "email_index.py"):
        (tmp_path / name).write_text(BLOCKS[name])
    monkeypatch.syspath_prepend(tmp_path)
    monkeypatch.setenv("INDEX_KEY", "secret")


def read_value(client, transaction):
    return client.execute(transaction).require_commit().values[0]


def create_accounts(client, name):
    accounts = f"virginia/{name}", f"tokyo/{name}"
    assert client.execute(Transaction().put(accounts[0], "balance", 1000).put(accounts[1], "balance", 0))
    return accounts


def read_balances(client, *accounts):
    return [read_value(client, Transaction().get(account, "balance")) for account in accounts]


def test_no_recipe_moves_a_negative_amount(client):
    recipes, expiry = map(importlib.import_module, ("recipes", "hold_expiry"))
    payer, payee = create_accounts(client, "negative")
    for function, arguments in [
        (recipes.pay_within_limit, (payee, -5, "day")),
        (recipes.pay_with_running_balances, (payee, -5)),
        (recipes.create_hold, ("hold", -5)),
        (expiry.create_expiring_hold, ("hold", -5, 999)),
    ]:
        with pytest.raises(ValueError, match="positive"):
            function(payer, *arguments)
    assert client.execute(recipes.create_hold(payer, "hold", 10))
    assert isinstance(client.execute(recipes.capture_hold(payer, "hold", payee, -5)), Rejected)
    assert isinstance(client.execute(recipes.sweep_balance(payer, payee, -5)), Rejected)
    assert read_balances(client, payer, payee) == [990, 0]


def test_no_recipe_pays_an_absent_account(client):
    recipes = importlib.import_module("recipes")
    payer, payee = create_accounts(client, "absent")[0], "tokyo/misspelt"
    assert client.execute(recipes.create_hold(payer, "hold", 10))
    for payment in [
        recipes.pay_within_limit(payer, payee, 5, "day"),
        recipes.capture_hold(payer, "hold", payee),
        recipes.sweep_balance(payer, payee, 5),
        recipes.pay_with_running_balances(payer, payee, 5),
    ]:
        assert client.execute(payment).reason is RejectReason.MISSING_KEY


@pytest.mark.parametrize("expiry_seconds", [1.9e9, 1_900_000_000_000, -1])
def test_expiry_must_be_whole_seconds(expiry_seconds):
    with pytest.raises(ValueError):
        importlib.import_module("hold_expiry").create_expiring_hold("payer", "hold", 1, expiry_seconds)


def test_only_expired_and_uncaptured_holds_are_released(client):
    expiry = importlib.import_module("hold_expiry")
    payer, payee = create_accounts(client, "expiring")
    other_payer = create_accounts(client, "same-hold-id")[0]
    next_week = int(time.time()) + 7 * 86_400
    for hold in (("expired", 1, 999), ("captured", 20, next_week), ("open", 300, next_week)):
        assert client.execute(expiry.create_expiring_hold(payer, *hold))
    assert client.execute(expiry.create_expiring_hold(other_payer, "expired", 5, 999))
    assert client.execute(expiry.capture_expiring_hold(payer, "captured", payee, next_week))
    for claimed_expiry in (999, next_week):
        capture = expiry.capture_expiring_hold(payer, "expired", payee, claimed_expiry)
        assert isinstance(client.execute(capture), Rejected)

    # These callers run at once, and their clocks are right or far ahead.
    with ThreadPoolExecutor() as pool:
        counts = pool.map(expiry.release_expired_holds, [client] * 4, [time.time(), next_week + 1] * 2)
    assert sum(counts) >= 2 and expiry.release_expired_holds(client, next_week + 1) == 0
    assert read_balances(client, payer, other_payer) == [680, 1000]
    assert client.execute(expiry.capture_expiring_hold(payer, "open", payee, next_week))
    assert read_balances(client, payee) == [320]


def test_release_does_not_recreate_an_erased_account(client):
    expiry = importlib.import_module("hold_expiry")
    payer = create_accounts(client, "erased")[0]
    assert client.execute(expiry.create_expiring_hold(payer, "hold", 5, 999))
    for item, _ in client.execute(Transaction().scan(payer)).require_commit().rows[0]:
        assert client.execute(Transaction().delete(payer, item))
    assert expiry.release_expired_holds(client, time.time()) == 1
    assert client.execute(Transaction().scan(payer)).require_commit().rows[0] == []


def test_index_is_unique_and_follows_changes(client):
    index = importlib.import_module("email_index")
    assert client.execute(index.set_email("virginia/ann", None, "first"))
    assert isinstance(client.execute(index.set_email("tokyo/ben", None, "first")), Rejected)
    assert isinstance(client.execute(index.set_email("tokyo/ben", "first", "second")), Rejected)
    assert read_value(client, index.find_account("first")) == b"virginia/ann"

    assert client.execute(index.set_email("virginia/ann", "first", "second"))
    assert read_value(client, index.find_account("first")) is None
    assert read_value(client, index.find_account("second")) == b"virginia/ann"
    assert not any(b"second" in name for name in client.pin_snapshot().iterate_partitions())

    assert client.execute(index.set_email("virginia/ann", "second", None))
    assert list(client.pin_snapshot().iterate_partitions("virginia/email/")) == []


def test_readme_program_pays_once(cluster, client):
    assert client.execute(Transaction().put("virginia/alice", "balance", 100))
    for _ in range(2):
        subprocess.run([sys.executable, "-c", BLOCKS["readme.py"], *cluster.endpoints], check=True)
    assert read_value(client, Transaction().get("tokyo/bob", "balance")) == 30
