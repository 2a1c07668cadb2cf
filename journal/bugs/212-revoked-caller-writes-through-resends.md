# A revoked caller writes through the node's resends

**Found by** the tester of guards (a model).

**Symptom.** A send with a long `resend_timeout_ms` waited for a lock. 30 s after its certificate was revoked and its grant deleted, it committed, and another one returned a newer value.

**Cause.** `Dispatcher::start_resends` parsed the stored request again, but authorized only its first attempt. A unary call never repeated the check of its caller, and neither did a closing stream.

**Fix.** Each resend first refreshes the caller's access and checks the transaction. If that fails, the client gets the abort of the last attempt, and its own resend gets the denial. A stream also refreshes its access before it dispatches buffered transactions, where it could lag by 100 ms. An attempt that has started before the reload still runs to its end.

**Test.** `test_node_repeats_no_send_of_a_caller_that_has_lost_its_permission` in `tests/server/test_revocation.py`, with a revoked certificate and a narrowed grant.

**Cost.** One check of the grant for each resend.
