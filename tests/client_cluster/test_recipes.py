"""Runs the index and the hold expiry of docs/applications/recipes.md, and the program of the README."""

import importlib
import subprocess
import sys

import pytest
from documentation import BLOCKS

from tideline import Rejected, Transaction


@pytest.fixture(autouse=True)
def install_recipes(tmp_path, monkeypatch):
    for name in ("recipes.py", "hold_expiry.py", "email_index.py"):
        (tmp_path / name).write_text(BLOCKS[name])
    monkeypatch.syspath_prepend(tmp_path)


def read_value(client, transaction):
    return client.execute(transaction).require_commit().values[0]


def test_only_expired_and_uncaptured_holds_are_released(client):
    recipes, expiry = map(importlib.import_module, ("recipes", "hold_expiry"))
    payer, payee = "virginia/payer", "tokyo/payee"
    assert client.execute(Transaction().put(payer, "balance", 1000))
    for hold in (("expired", 1, 999), ("captured", 20, 999), ("open", 300, 10_000)):
        assert client.execute(expiry.create_expiring_hold(payer, *hold))
    assert client.execute(recipes.capture_hold(payer, "captured", payee))

    assert [expiry.release_expired_holds(client, 2000) for _ in range(2)] == [2, 0]
    assert read_value(client, Transaction().get(payer, "balance")) == 680
    assert isinstance(client.execute(recipes.capture_hold(payer, "expired", payee)), Rejected)
    assert client.execute(recipes.capture_hold(payer, "open", payee))
    assert read_value(client, Transaction().get(payee, "balance")) == 320


def test_index_is_unique_and_follows_changes(client):
    index = importlib.import_module("email_index")
    assert client.execute(index.set_email("virginia/ann", None, "first"))
    assert isinstance(client.execute(index.set_email("tokyo/ben", None, "first")), Rejected)
    assert isinstance(client.execute(index.set_email("tokyo/ben", "first", "second")), Rejected)
    assert read_value(client, index.find_account("first")) == b"virginia/ann"

    assert client.execute(index.set_email("virginia/ann", "first", "second"))
    assert read_value(client, index.find_account("first")) is None
    assert read_value(client, index.find_account("second")) == b"virginia/ann"


def test_readme_program_pays_once(cluster, client):
    assert client.execute(Transaction().put("virginia/alice", "balance", 100))
    for _ in range(2):
        subprocess.run([sys.executable, "-c", BLOCKS["readme.py"], *cluster.endpoints], check=True)
    assert read_value(client, Transaction().get("tokyo/bob", "balance")) == 30
