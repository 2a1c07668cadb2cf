"""Archives that are damaged, incomplete or foreign, and restores that cannot succeed."""

import shutil

import pytest
from archive_support import read_status, run_tideline
from generate_sample_archive import KEY, write_archive


@pytest.fixture(scope="module")
def intact_url(tmp_path_factory):
    return write_archive(tmp_path_factory.mktemp("intact"))


@pytest.fixture
def url(intact_url, tmp_path):
    return shutil.copytree(intact_url, tmp_path / "archive")


@pytest.fixture
def key_option(tmp_path):
    (tmp_path / "key").write_text(KEY)
    return f"--key-file={tmp_path / 'key'}"


def get_restore_error(url, *options):
    error = run_tideline("restore", "--from", url, "--dir", url.parent / "new", *options, expected_status=1)
    assert not (url.parent / "new").exists()
    return error


def flip_bit(path):
    content = bytearray(path.read_bytes())
    content[len(content) // 3] ^= 1
    path.write_bytes(content)


@pytest.mark.parametrize("pattern", ["cluster", "table/*", "base/0003/*", "log/0003/*/*"])
@pytest.mark.parametrize(
    "damage_file, causes",
    [
        (flip_bit, ["checksum does not match"]),
        (lambda path: path.write_bytes(path.read_bytes()[:-1]), ["checksum does not match"]),
        (lambda path: path.write_bytes(b""), ["truncated"]),
        (lambda path: path.unlink(), ["is missing", "shard 3 has no"]),
    ],
)
def test_refuses_damaged_and_missing_objects(url, key_option, pattern, damage_file, causes):
    for path in list(url.glob(pattern)):
        damage_file(path)
    for error in get_restore_error(url, key_option), run_tideline(
        "archive", "verify", url, key_option, expected_status=1
    ):
        assert any(cause in error for cause in causes), error


def test_does_not_fall_back_to_an_older_backup_silently(url, key_option):
    backups = read_status(url, key_option)["backups"]
    max(url.glob("log/0002/*/*")).unlink()
    assert "shard 2 has no log after" in get_restore_error(url, key_option)
    run_tideline("archive", "status", url, key_option, expected_status=1)
    run_tideline("restore", "--from", url, "--dir", url.parent / "new", key_option, "--at", backups[-2])


def test_refuses_an_object_under_another_name(url, key_option):
    for path in url.glob("base/0002/*"):
        shutil.copy(max(url.glob("base/0001/*")), path)
    assert 'it was written as "base/0001/' in get_restore_error(url, key_option)


def test_refuses_an_object_of_another_cluster(url, key_option, tmp_path_factory):
    shutil.copy(write_archive(tmp_path_factory.mktemp("other")) / "cluster", url)
    assert "belongs to cluster" in get_restore_error(url, key_option)


def test_refuses_a_wrong_or_missing_key(url, key_option, tmp_path):
    assert "pass its key" in get_restore_error(url)
    (tmp_path / "key").write_text(KEY[::-1])
    assert "another key" in get_restore_error(url, key_option)
    (tmp_path / "key").write_text("password")
    assert "64 hexadecimal digits" in get_restore_error(url, key_option)


@pytest.mark.parametrize(
    "instant, cause",
    [
        ("2001-01-01T00:00:00Z", "the oldest restorable instant is"),
        ("2201-01-01 00:00:00+09:00", "the last restorable instant before it is"),
        ("2027-01-09T12:00:00", "a time with its zone"),
        ("", "the value is empty"),
        ("01" * 17, "another cluster"),
    ],
)
def test_refuses_an_instant_that_it_lacks(url, key_option, instant, cause):
    assert cause in get_restore_error(url, key_option, "--at", instant)
