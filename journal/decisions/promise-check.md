# Checking the documented promises from outside

## Problem

The simulator and `tideline chaos` share a client and a checker with the product, so a misreading of the contract
can pass all of them. `tests/promises` was written from the README, `docs/` and the `.proto` alone, without reading
the implementation or its other tests.

## Promises and their checks

| Promise | Check |
|---|---|
| Confirmed transactions, reads and rejections are strictly serializable; each operation has its stated effect; a transaction is atomic, runs at most once, and depends on nothing rolled back | `check_strict_serializability` |
| Confirmed data survives the loss of any one site, and the crash of all | `check_durability`; each round destroys the disk of every site |
| A confirmation needs two copies | `check_lost_majorities` |
| A cut-off site confirms nothing | `check_isolated_sites` |
| Resends and look-ups return the stored outcome, results and stamp | `check_stable_outcomes` |
| An id with other operations has no effect and gets the stored outcome, also if the retry is reordered, shares only `id_partition`, or follows a discarded rejection | `check_id_conflicts`, and the serial order |
| Stored limits, captures, sweeps and running balances compute what the manual says | the serial order, with `expressions.py` as the model |
| A provisional answer is withdrawn only as documented; an abort names a cause of its reason | `check_withdrawals`, `check_causes` |
| Strict reads of hot accounts finish and are current | `check_hot_reads` |
| A snapshot is a prefix of the order of the stamps, within its staleness bound, and covers its token | `check_stamp_order`, `check_snapshot_prefixes`, `check_snapshot_staleness`, `check_snapshot_tokens` |
| `sum` and `export` equal one prefix of the whole cluster, with all that was confirmed before | `check_passes` |
| A cut-off site serves no snapshot beyond its bound | `check_isolated_snapshots` |
| An aborted send has no effect | `check_definite_aborts`, and the serial order |
| At most one provisional answer, then one final one, with the same results on commit | `check_answer_sequences`, `check_provisional_results` |
| Transfers conserve money and respect bounds | `check_balances`, and the serial order |
| A stamp identifies a commit; stamped rows follow scanned ones | `check_stamps` |
| A shard confirms while two copies are connected; nodes rejoin with equal rows | `FaultSchedule`: progress during each fault, then `status --wait` and `compare-replicas` |
| Size limits, malformed requests | `limits.py` |
| Certificates, their roles, host names, expiry and renewal; `certificates` overwrites nothing; the documented metrics, with help texts and without keys | `security.py` |
| A shard without a majority does not stop the others | `FaultSchedule._kill_followers` |
| Two leaders without a link commit together | `check_relays` |
| A starting node waits for witnesses unless they are waived, and meanwhile answers only `Describe` | `check_witnesses` |
| A shard that has lost two disks stays unavailable rather than forget | `check_two_lost_disks` |
| Homes of shards and prefixes; the fields of a stamp; health and reflection | `description.py` |
| Exit statuses; fixed settings; the lock on a data directory; a foreign directory is refused and left as it is; mistakes name their line | `commands.py` |
| The data directories of a release open whole | `check_compatibility.py` |

Not checked here: latency, clock skew, failed syncs, the loss of unsynced pages (SIGKILL keeps the page cache), the
limits on sends in flight, the cancellation of a client that does not read, the refusal to listen beyond
loopback without TLS, the expiry and the limit of pins, that snapshots delay no writer, and the client libraries. "A handover aborts nothing"
is counted but not asserted, since a busy machine also causes elections.

## Options for the serializability check

| Option | Result |
|---|---|
| Cycles in a dependency graph of list appends | Not built. An append takes a write lock, so it would miss the escrow path, and a graph cannot decide whether a bound justified a rejection. |
| Exhaustive search against a reference model, on disjoint key groups | Chosen. It is exact for every operation, and linearizability composes over groups. Five workers per group bound the search: 0.7 s for 9,741 sends. |

## Findings

No run violated a guarantee about data. The documentation had these errors:

- The `.proto` omitted that a provisional commit can end as `REJECTED`. That happened to 19 of 5,230 in one run.
- The limit on results includes their encoding, 9 bytes for a large value, so eight values of 1 MiB are rejected.
- The limit on values read counts each key once. The first probe checked one key 65 times, and committed.
- `docs/api.md` said that a full stream is refused, and that responses have at most 16 MiB. The `.proto` disagreed.

`tideline status --wait 300s` once exited 1 within 20 s, during a leader change.

## Review of two changed probes

Two probes of `limits.py` failed at first, and were changed along with the documentation (the second and third
finding above). The first versions were never committed, so the review compared the probes with the documented limits.

| Probe | Verdict | Now |
|---|---|---|
| Results | Less strict. It accepted 8 MiB less 80 bytes and rejected 8 MiB plus one row, so the case that had failed, eight values of 1 MiB, was no longer tested either way. | Eight values of 1 MiB must be rejected. |
| Values read on a shard | As strict about the limit, but the new sentence "each key counted once" had no test, and the limit was located only to within 1 MiB. | 64 MiB commits, one more byte is rejected, and 65 checks of one key commit. The limit on appends is also tested to the byte. |

## gRPC against its documentation

The server, both libraries and the admin client were read against the headers of gRPC 1.51, and the doubtful points tried.

| Assumption | Result |
|---|---|
| The receive limit of 16 MiB bounds the memory of a request | Wrong. gRPC buffers the whole message before it compares the size, so only the resource quota bounds it. On 3335a0c, with a budget of 256 MiB and a quota of 1 GiB, single requests of 17, 200, 600 and 1,500 MiB took the node to 54, 258, 698 and 1,193 MB. The last was reset after 2.9 s. |
| A client that idles in a blocking stub answers the server's pings | Holds: a call without `wait_for_ready` succeeded after 45 s. The ping's timeout was undocumented. |
| A deadline or a cancellation ends a transaction | Nothing relies on it. The send runs on, which the retry rule states, and holds its slot for at most `send_timeout`. |
| A stream has one read and one write in flight, and the server shuts down before its queues | Holds, by reading. The initial metadata counts as a write. |
| Error messages fit the 8 KiB limit on metadata | Holds, by reading. The only text of a caller in one is cut to 64 characters. |
| The client verifies the server's name and both sides verify expiry | Holds. Neither had a test; `security.py` now has them. |

## Input files and flags

59 variants of the sample cluster file and of `payments.toml` (encodings, line ends, quoting, spelling) were read alike or refused
with their line and cause. The flags did worse: CLI11 read `move-leader 010` as shard 8 and `--seed -1` as 2^64 - 1, and its range
check passed `--timeout nan`. `src/cli/number_flags.h` now parses every integer flag.

## Retries, expressions and snapshots

These run on key groups of their own, beside the first workload. A snapshot needs no search: the stamps give its serial order,
so the check replays the writes and compares each prefix. Tokens stay opaque, and are only compared bytewise. The hot groups have
12 transfers in flight, too many for the search, so their reads are also compared with prefixes.

Each check fails on a doctored record in `test_checks.py`. To see whether the load is sensitive too, three runs of one round
changed the requests on the wire but not in the record:

| Change | Violations |
|---|---|
| The token is dropped | 29 of `check_snapshot_tokens` |
| Every snapshot read is local, with a bound of 60 s | 53 of `check_snapshot_staleness`, 77 of `check_isolated_snapshots` |
| `id_partition` is dropped | 74 of `check_id_conflicts`, 14 of `check_strict_serializability`, 16 of `check_passes`, and others |

`check_hot_reads` detects only a read that takes 300 s, and `496d624` passes it. With unscaled round trips, the slowest read took
1.7 s there and 1.0 s on 9340e10. With 96 transfers in flight it took 10.3 s and 2.3 s (one run of 15 s each).

| Finding | Cause | Change |
|---|---|---|
| 27 provisional commits of one round ended as `ID_CONFLICT` | The anchor's shard checks the id after the provisional answer. The manual omitted this. | The manual, and then `check_withdrawals`, allow it for a send with several partitions. |
| `tideline sum` printed its total, and ended with SIGSEGV | OpenSSL's exit handler freed locks while a gRPC thread was connecting. | The program disables that handler. With one node down, 7 of 783 runs crashed before and 0 of 795 after. A signal now fails the test. |
| The probe of a scan without a limit expected 1,000 rows | The documented behavior had changed. | It requires 10,000 rows, and a rejection of 10,001. |
| `check_lost_majorities` reported a resend on seed 6 | See below. | The check follows the two partitions of an id. |

That resend started in a partition whose followers were down, and its anchor's site returned the stored rejection. The first send had
begun 137 ms before the fault. The check assumed that only the first operation's shard stores an outcome, which is no longer true. Now an
outcome that may precede the fault needs one of the two partitions. A request that is first sent during the fault needs both, and all
partitions of a commit, where the check had required only the first. The record could not show whether that rejection was on two disks
of the first shard, so the fault now sends such requests to both sites after the followers are dead. None may be confirmed.

## Wrong guesses

- After a restart of all nodes, the client stalled for up to a minute on a healthy cluster. The handshake reply lay
  unread in its socket: blocking grpcio 1.51 polls only while a call waits. `channel.subscribe` did not help, and
  `wait_for_ready` did.
- With a 1.5 s timeout on every send, a run saw 1 rollback, because sends expired before the fault healed. With 10 s
  on 40% of them, and a leader cut off from its followers only, two runs saw 7 and 26.
- Opening 4,097 streams at once hung `grpc.aio`. One at a time took 20 s, and chunks of 16 take 2.7 s.

## A run without progress

On 3ef0f79, seeds 21 and 22 passed two rounds each, and seed 23 timed out. Tokyo was cut from Singapore and Oregon while it
still led two of Singapore's shards, with Frankfurt as their follower. Oregon led Tokyo's own shards. By the logs, an audit
then needed the link between two leaders, which was cut, and messages are not relayed. No wrong answer was seen, but the run
ended before its history check. Relaying through a third site would remove this limit.

That run broke no promise: `docs/guarantees.md` excepted transactions between two leaders without a link. The test
demands more, namely reads of every site's shards while one node is cut from two others. It gets them unless that node
also leads another site's shard, which can happen because `status --wait` does not wait for leaders to return home. The
test was left as it is. A relay through the followers of the destination's shard alone would not suffice: for a message
from Tokyo to Oregon those were Tokyo itself and Singapore, and only Frankfurt reached both.

Nodes now relay through any third node. `check_relays` cuts the link between two leaders and demands commits through both
as gateways. It times out on d941184.

## Damage that is found late

On c080c72, seed 23 hung in its final `compare-replicas`. `corrupt-file` had damaged a table of Oregon, which a start does not
read. Two disk faults later the comparison read it, and the node exited as documented. The test was wrong twice: nothing
restarted the node, and the two wipes in between were outside the fault model. The step now compares the replicas at once,
restarts the node only if it left the file `corrupt`, and replaces the disk if no damage was found. The cost is that damage which
a full read does not find no longer stays for the rest of the run.

A second reader checked this change. The step still demands progress while the node is down, now also demands equal replicas, and
restarts a node only in the state that the documentation describes.
