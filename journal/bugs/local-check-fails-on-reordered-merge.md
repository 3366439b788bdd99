# A local CHECK failed on an order that no author had

**Found by** an independent, model-run test of the client fixes. It was a regression, and never released.

**Symptom.** A local total stayed wrong, although it was valid after each statement of its author.

**Cause.** A merge fires DELETEs first, and sync had just begun to apply local CHECKs to each firing.

**Fix.** A firing that violates a CHECK runs without it, and the tables are checked after the last change. If a violation remains, the transaction is repeated and skips each violating firing. Skipping only the deferred firings was rejected, because valid firings also fail while an earlier violation stands.

**Cost.** One scan of the checked local tables, or one more attempt, in a transaction with such a firing. A transaction with both a passing and a lasting violation skips and lists both.

**Tests.** `local_check_fails_on_reordered_merge.py`, `LocalConstraintsTest.requiresCheckOnlyAfterTheLastChange`.
