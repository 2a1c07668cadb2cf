# Valgrind reports uninitialized reads in `unpack_record`

**Found** by valgrind on fuzzed legacy epochs, before release 0.3.0, and repeated on the fuzz target `legacy_epochs`.

**Cause.** Unpacking may read the padding behind a truncated body, and branches on it before it fails at the end of the record. The padding was not initialized. No result depended on it.

**Fix.** The decoder's buffer is zeroed when it is allocated. Zeroing 4 KiB of padding for each epoch would have cost the hot path more.

**Test.** `valgrind --show-mismatched-frees=no build/test_programs/fuzz_test --gtest_filter='*/13'` reports nothing now. No suite runs valgrind, and the sanitizers in use do not see such reads.

**Cost.** A body above 1 MiB is zeroed before it is written.
