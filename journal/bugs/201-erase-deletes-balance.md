# `erase` accepted a misspelt name, and deleted a balance

**Found by** an independent tester, which was a model, acting as a new user. Both commands exited with 0.

**Cause.** The command never looked at what it deleted.

**Fix.** Without `--confirm`, it first scans the whole partition. It fails if there is no row, or if a row outside stamped history has a nonzero integer. Each page that it deletes is checked again, for a deposit that arrives meanwhile.
Requiring `--confirm` always was rejected: every existing script would gain the flag, and with it lose the guard.

**Test.** `test_erase_refuses_a_misspelt_name_and_a_balance_unless_it_is_confirmed`.

**Cost.** One more scan. Repeating an `erase` that has already deleted the rows needs `--confirm`, which its error says. A balance that is stored as bytes is not recognized.
