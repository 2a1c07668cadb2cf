# Bug 22: local reads exceeded `max_staleness`

**Found by** independent testers (models) of snapshot reads and of the operator's tools. The manual already named one case.

**How it showed.** A cut-off site served reads that lacked older writes than the bound allowed: by 0.7 s with one other site 0.8 s ahead,
by 10 s after a suspend of 10 s, and without limit while the stamps were ahead of the time of day, after an upgrade or a jump back.

**Cause.** The gateway subtracted `max_staleness` from the higher of its time of day and the stamps' clock. That value can stand still.

## Fix

A replica measures its own age, and uses no time of day for it.

1. At each heartbeat, a follower sends its leader a probe, and the leader sends one to each follower (`snapshot/age_prober.cc`). The probe
   has the sender's elapsed time `t`, and is answered only in the same term. Two replicas are a majority, so no later term had a leader
   at `t`. Every transaction that was confirmed before `t` thus has a record at or below the leader's last index, which the reply carries.
2. When the replica has applied that index, it notes `t`, its logged clock and its next record id (`snapshot/age_tracker.cc`).
3. A transaction can be confirmed while a participant has only its prepare, and its stamp can be far above the participant's clock. So a
   read also waits for the older prepares of its partitions, and each commit of such a prepare raises the noted clock.
4. A read uses the oldest note that is within `max_staleness` of its arrival at the replica. Without one it waits, and aborts as `too_stale`.

`CLOCK_BOOTTIME` counts a suspend, but time daemons slow it by up to 10% to correct the time of day. `CLOCK_MONOTONIC_RAW` does neither.
`ElapsedClock` takes the longer step of the two and adds 500 ppm, so it errs only towards a refusal.

| Rejected | Why |
|---|---|
| Extrapolate the heard clock from the arrival of a heartbeat | The heartbeat's delay is unknown: it may have waited through a pause. It does not prove that its sender still led. |
| A periodic round to all leaders, as for a fresh snapshot | One failed shard would stop the local reads of all others, and each round needs an epoch of every shard. |
| Only the newest note | An undecided transfer would stop the reads of its partition at once, whatever their bound. Old notes are thinned to an eighth of their age instead, which leaves about 100 for an hour. |
| Let the leader add the time for which it held a probe | It would trust another machine's count. |

## Tests

`tests/scenarios/staleness_test.cc` and `tests/protocol/age_tracker_test.cc`. In every simulation, `StalenessMonitor` checks each local read
against the true confirmation times, with no allowance for wrong clocks. It catches the planted bug `age_without_round_trip`.

## Cost

- Eight messages of about 35 bytes per shard and heartbeat, in the packets that are sent anyway, and a new version of the peer protocol.
- A copy can show an age of a round trip plus a heartbeat, where it used to assume half a round trip. Reads with a lower bound wait longer.
- A replica that is recovering, cannot send to its leader, or has restarted while cut off serves no local read. The gateway asks the next copy.
- The bound still needs a machine that counts its own pauses. A hypervisor that freezes all clocks of a guest hides them.
