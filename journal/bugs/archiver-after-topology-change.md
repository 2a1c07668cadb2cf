# Four bugs of the archiver and the feed

An independent tester (a model) found them before the feed was released. None lost data or gave a wrong answer. `tests/archive/test_feed_faults.py` covers all but the first, which has the fix of the second.

| Symptom | Cause | Fix |
|---|---|---|
| After `add-node`, an archiver that started while no node answered skipped shards for good. | It derived a placement from the cluster file, and kept it. | It polls the topology, and starts over when the nodes or the placement differ. |
| An added node refused the feed. | Archivers announced themselves only to the nodes of their start. | The same. |
| With an unreadable archive, a consumer neither advanced nor failed. | Each new stream sent empty batches until it failed, and they restarted the timeout. | A stream that is behind finds its start in every shard before its first batch. Omitting that batch broke `--output`. |
| An archiver that stopped before its first bases exited silently, with nothing restorable. | A base follows the first upload of the log. | It fails with that cause. It cannot wait, because a first base can take hours. |

The test of the added node once failed with a stream that stayed silent, and 40 further runs did not repeat that. Reading found a possible cause: objects of several archivers overlap,
and the search for a cursor missed one that starts first but ends later, so it failed for good. That is fixed, but not confirmed as the cause.
