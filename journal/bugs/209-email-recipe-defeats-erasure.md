# Bug 209: the email recipe stores addresses where no erasure reaches

**Found by** an independent tester (a model) that followed the manual.

**Symptom.** After `erase` of an account, its address was still the name of a partition. With `require_site_prefix`, the recipe was denied.

**Cause.** The index used the address as the partition, and had no way to remove it.

**Fix.** The partition has a site's prefix and an HMAC of the address. A plain hash could be reversed by guessing. `set_email` with `None` removes the row.

**Test.** `test_index_is_unique_and_follows_changes`.

**Cost.** The application needs a secret key, and the index is in one region.
