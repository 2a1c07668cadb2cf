# `erase` accepted a misspelt name, and deleted a balance

**Found by** an independent tester, which was a model, acting as a new user. Both commands exited with 0.

**Cause.** The command never looked at what it deleted.

**Fix.** Without `--confirm`, it first scans the whole partition. It fails if there is no row, or if a row outside stamped history has a nonzero integer. Each page that it deletes is checked again, for a deposit that arrives meanwhile.
Requiring `--confirm` always was rejected: every existing script would gain the flag, and with it lose the guard.

**Test.** `test_erase_refuses_a_misspelt_name_and_a_balance_unless_it_is_confirmed`.

**A gap in this fix**, found by another model: the guard took every item that ends like a stamp for history, and deleted a hold of 500. It now asks for the shards' [plain prefixes](../decisions/plain-items-and-history.md) after each page with such a row.
`test_erase_refuses_a_plain_integer_that_ends_like_a_stamp` tests that. History that a plain prefix of any shard covers, as in data from before 0.3.0, needs `--confirm` until it has a retention.

**Cost.** One more scan. Repeating an `erase` that has already deleted the rows needs `--confirm`, which its error says. A balance that is stored as bytes is not recognized.
