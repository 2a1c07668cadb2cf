# Names and guesses past grants

**Found by** the author of access control, a model, who documented three leaks.

## A page's cursor named partitions outside the grant (fixed)

**Cause.** A pass reads a shard in the order of its hashes, and skips partitions outside its prefix. The cursor was the key at which the page stopped, whichever partition that had. With small pages, a caller could list names.

**Fix.** Outside the prefix, a page stops only where the first two bytes of the hash change, and those are its cursor. It seeks past a large partition on the way.
The whole hash would have been simpler, but 32 bits identify an account number. Encryption needs a key that all nodes share.

**Test.** `VersionedReadTest.ACursorNamesNoPartitionOutsideThePrefix`.

**Cost.** A page may skip up to 1/65,536 of a shard's partitions beyond its limit of work. Cursors keep their meaning, so 0.3.0 continues from them.

## A writer can confirm a guess of a known id's values (no fix exists)

A resend must learn that it has been applied, and another request with that id must learn that it has not, or a payment is lost silently. So the answer tells whether the operations equal the stored ones, and that is the confirmation.
Only the sender's identity could separate a resend from a guess. But a resend may come from another service, or after a grant's name has changed, and would then be reported as a conflict although it has paid.

## A write stores its id in a partition that it only reads (no compatible fix)

The id must be where every resend looks for it, which is the partition of the first operation. Storing it elsewhere for some grants would make a resend under another grant pay twice, and so would one across an upgrade.
Requiring `write` for that partition would refuse "read a rate, then pay", which the manual shows. A caller who occupies an id changes no item: the victim gets `ID_CONFLICT`. Random ids cannot be occupied.
