# Import

Nothing could load existing accounts. A script had to parse the file, choose batches and survive its own crash.

## Decisions

- **Transactions, not ingested tables.** Imported rows then reach the replicas and the archive like any others.
- **Two passes.** The first validates and checksums, so a bad last line leaves the cluster unchanged. The price is that a
  pipe cannot be imported.
- **Resuming rests on request ids.** The progress file fixes the routing and the ids before the first write. Its count of
  confirmed batches only saves time. Trusting that count would silently import nothing into a second cluster, so it applies only
  if the cluster accepts the saved token and has the last batch's id.
- **A conflict does not stop the import.** Rejecting a batch of 500 rows for one existing key would leave no way forward except
  `--overwrite`. So a rejected batch is sent again as two halves with guarded puts. Guards for every batch would store 500 read results with each id.
- **Repeated keys are errors.** Batches run concurrently, so either row could win. Validation sorts one hash per row. An export cannot
  repeat a key, and skips that.
- **The delimiter is the one that yields the named columns.** That needs no statistics, and also finds a header below a title.
  Tolerating additional empty fields was tried and removed: `a,1,234,` then imported a balance of 1.
