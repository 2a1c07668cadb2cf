"""Probes are look-ups that show whether a node reaches the cluster, and how fast."""

import math
from dataclasses import dataclass

from .v1 import tideline_pb2 as proto

_LOOK_UPS_PER_ROUND = 4
# The tag of a probe is this plus its time in microseconds. That of a request is lower.
MIN_PROBE_TAG = 1 << 62


def encode_probes(round_id: int, now: float) -> bytes:
    """Return an ExecuteBatch. Rounds with the same `round_id` read the same partitions, to be comparable."""
    batch = proto.ExecuteBatch()
    for index in range(_LOOK_UPS_PER_ROUND):
        probe = batch.transactions.add(tag=MIN_PROBE_TAG + int(now * 1e6), final_only=True)
        partition = b"probe-%d" % (round_id * _LOOK_UPS_PER_ROUND + index)
        probe.operations.add(kind=proto.Operation.LOOK_UP, partition=partition, item=b"probe")
    return bytes(batch.SerializeToString())


@dataclass
class ProbeLatency:
    """The time from a round of probes on one connection to its first confirmation."""

    pending_since: float = math.inf
    # Those of the last confirmed round.
    tag: int = 0
    latency: float = 0.0
    confirmation_time: float = -math.inf

    def expect_confirmation(self, now: float) -> None:
        self.pending_since = min(self.pending_since, now)

    def record_confirmation(self, tag: int, now: float) -> None:
        if tag > self.tag:
            self.tag, self.confirmation_time, self.pending_since = tag, now, math.inf
            self.latency = now - (tag - MIN_PROBE_TAG) / 1e6

    def get_delay(self, now: float) -> float:
        """Return the latency of the last confirmed round, or the age of a later one if that is greater."""
        return max(self.latency, now - self.pending_since)
