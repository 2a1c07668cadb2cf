"""A snapshot read counts a key against the 64 MiB limit once for each operation.

Input:    a fresh snapshot read with 65 checks of one key of 1 MiB. With --control it is a strict read.
Expected: it succeeds (docs/api.md, Limits: "64 MiB, each key counted once").
Got:      it is rejected with RESULT_TOO_LARGE.
"""

from harness import IS_CONTROL, Cluster, exit_with_verdict
from tideline import Rejected, Transaction

with Cluster(shards=5, memory="512MiB") as cluster:
    client = cluster.create_client()
    client.execute(Transaction().put("a", "document", b"x" * (1 << 20))).require_commit()
    checks = Transaction()
    for _ in range(65):
        checks.check_exists("a", "document")
    result = client.execute(checks) if IS_CONTROL else client.read_snapshot(checks, fresh=True)
exit_with_verdict(isinstance(result, Rejected), f"{type(result).__name__} {getattr(result, 'reason', '')!r}")
