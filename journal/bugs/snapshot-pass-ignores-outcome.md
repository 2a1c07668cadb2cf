# A snapshot pass takes another outcome for an empty page

**Found by** a design review (a model) in Go, and by the new test in TypeScript.

**Symptom.** With a scripted node that answers a page as committed, a pass ended successfully without rows, or in Go crashed. No real node is known to give such an answer.

**Cause.** Go did not check the outcome, and TypeScript accepted a commit without a page.

**Fix.** Both fail the pass.

**Test.** `test_pass_fails_on_any_other_outcome_than_a_snapshot` in `tests/conformance`.

**Cost.** None.
