# A restart of all leaders forgot the writes without a request time

Such a write blocks the start of a retention of request ids for a minute, since it would be answered as `EXPIRED` afterwards. Only the leaders' memory had its time.

| Option | Verdict |
|---|---|
| Refuse a retention for a minute after all leaders have started | It also refuses the first command on every new cluster. |
| Log the time in the shard's `Retention` record, at most every 5 s, in the epoch of the write | Chosen. The horizons do not change, so the stores see nothing. A new leader assumes the latest time that the record permits, so the refusal can last 5 s longer. |

`Retention.WriteWithoutATimeIsRememberedAfterARestartOfAllLeaders` has the sequence.
