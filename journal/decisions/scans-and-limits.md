# Scans, and rejections for size

## Problems

- The evaluator summed the sizes of the values while it loaded them, and rejected at 64 MiB before it had tested a lock or taken a
  dependency. A confirmed rejection could rest on a write that was then rolled back.
- The sum included each scan's buffer, with the rows that the overlay had deleted.
- Each scan had its own buffer, which was read again at twice the size whenever deletes hid it. 300 pairs of a delete and a scan took
  2.6 s, and 1,000 timed out. 1,000 scans behind 19,000 deletes stalled a worker for 300 to 900 ms.

## Design

Loading and deciding are now separate classes. `PieceLoader` may look at any value, but can only stop loading. The evaluator counts a
value when it has observed it, and loads on demand whatever the loader left out. The other answers were checked for the same fault: results,
appends, id conflicts and look-ups all follow their locks and dependencies.

Scans no longer count against the 64 MiB. What they use is already bounded by 8 MiB of results and 8 MiB of expected entries.

| Option for hidden rows | Result |
|---|---|
| Abort when the buffers are too large | A transaction that deletes 70 MiB and then scans would abort forever. |
| Drop large values on arrival if the overlay has their key | A scan followed by puts of the same rows would load each again, with one restart of the evaluation per row. |
| **Share one buffer per partition, and trim it beyond 64 MiB to what the evaluation has used** | Chosen. |

One evaluation also remembers the ranges in which it found nothing visible, and later scans jump over them. The first version recorded a
run of hidden rows at each jump, so adjacent runs never merged and alternating deletes and scans stayed quadratic; a run now ends only at
a visible row.

1,000 pairs take 33 ms, and the 19,000 deletes with 1,000 scans take 73 ms, both through the Python client on a busy machine.

Still superlinear: 1,000 scans of different partitions, each behind other transactions' unconfirmed deletes, restart the evaluation
once each. The lock timeout bounds that.
