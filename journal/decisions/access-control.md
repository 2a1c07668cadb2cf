# Access control

## Problem

Every certificate could change every balance, a leaked key could only be ended by replacing the authority, and certificates needed a restart.

## Where the rules live

| Option | Verdict |
|---|---|
| In the stored topology | One copy for all nodes. But an operator who locks out the admins could not undo it, and revocation would need shard 0 to have a leader. |
| An optional file beside the certificates | A node that lacks the file would allow everything. |
| In the cluster file, reloaded by SIGHUP | Chosen. Nodes can differ during a change, so a denial must not be final for a request id. |

Certificates are revoked by serial number. A fingerprint would not do, because an ECDSA signature has a second valid form, which gives the same certificate another fingerprint. A CRL needs the
authority's key, which should be offline, and expires. The check is a callback of the certificate store, so client connections and peer handshakes share it.

## What reveals a value

- An `ADD` without bounds looked like a blind write. But it is rejected on overflow, and a later failing operation cancels it otherwise, so 64 sends find any balance. `APPEND` has the same problem with lengths and types. Both need `read`.
- The row of a request id holds the results of all its reads, in each partition that stores it. A grant for one of those would reveal the others. Storing the partitions of the results would
  enlarge every such row and change the commit path, so look-ups and id conflicts omit the results unless the caller may read everything. Duplicates keep them, since the caller's own operations were checked.
  The cost is that `transact` cannot recognize some repeats for a restricted caller.
- Requiring `write` for the first operation's partition, which stores the id, would refuse the ordinary "read a rate, then pay". It is documented instead.

## The answer

`INVALID` tells libraries that the request failed, which is wrong for a resend of a commit. `DENIED` is a new outcome. Libraries of 0.2.0 treat it as unknown, and resend until their timeout.

## Reloading certificates

gRPC's C++ credentials can only poll files, and would load a half-copied pair without validation. Its C interface takes a callback before each handshake, which is used instead.
A peer session keeps the peer's chain, and ends only if the reloaded authorities refuse it. Ending all sessions would be simpler, but two round trips without links cause elections.

## Replaced tests

`NodeOperationTest.OrdinarySignalsDoNotStopANode` expects `access reloaded` instead of `signal ignored` for SIGHUP. The manual's example of replacing the authority uses reloads instead of restarts.

The reproduction `hello_with_many_certificates_stalls_node` builds a hello of the unnegotiated handshake, so its setup fails. A copy that builds the current hello, with the same limits, passes.
