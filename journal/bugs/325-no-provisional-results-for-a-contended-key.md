# 325 (open): A payment that returns a busy payer's balance gets no local provisional answer

**Found by** an independent tester (a model). Release 0.3.0 does the same.

**Symptom.** A debit, a read of the payer's balance and a remote credit had their first answer after 7 ms. While the payer was also read 20 times a second, that took 233 ms, the round trip to the payee.

**Cause.** The shard with contended keys decides, so that it holds no lock across the network. It then reads the balance only after the votes, and a provisional answer must have the results of the commit.

**Not fixed.** Two designs were worked through, and neither was built.

| Option | Objection |
|---|---|
| Such an origin takes its locks instead of deciding | Each payment then blocks the key for a round trip. From five a second the key is always locked, and every other request waits for half a round trip on average. |
| It decides, answers early, and aborts if the balance has changed | Any write within the round trip causes a withdrawn answer. The hot list does not tell reads from writes, so busy merchants would get the most. |

**Test.** `ProvisionalResults.ExpectedFailureIfTheLocalKeyIsContended`.
