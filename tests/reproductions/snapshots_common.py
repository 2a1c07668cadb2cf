"""Shared code of the scripts on snapshot reads and clocks."""


from harness import SetupError
from tideline import Transaction


def get_stamp_shard(stamp):
    return int.from_bytes(stamp[8:10], "big")


def describe_read(result):
    return f"{type(result).__name__} {getattr(getattr(result, 'cause', None), 'name', '')}".strip()


def find_partition(client, prefix, shard=None, excluded_shard=None):
    """Return the name and the shard of a partition that starts with `prefix`."""
    for index in range(100):
        partition = f"{prefix}{index}"
        result = client.execute(Transaction().put(partition, "created", 1)).require_commit()
        found_shard = get_stamp_shard(result.stamp)
        if shard in (None, found_shard) and found_shard != excluded_shard:
            return partition, found_shard
    raise SetupError(f"no partition with the prefix {prefix} is on the requested shard")
