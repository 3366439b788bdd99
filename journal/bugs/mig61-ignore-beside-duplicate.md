# An INSERT OR IGNORE is refused beside an unrelated duplicate

**Found by.** An independent, model-run test of the fixes. Release 0.4.0 does not have it, and its cause comes from reading.

**Symptom.** With any merged duplicate of `customer.email`, `INSERT OR IGNORE INTO customer SELECT id + 100, email FROM job WHERE
email NOT IN (SELECT email FROM customer)` is refused if two jobs share a new address. If the duplicate arrives late, it is listed
as `missed_migration`.

**Cause.** `ViolatedIndexes.uncheckReadIndexes` makes the index plain, which disables IGNORE.

**Fix.** None yet.

**Tests.** None yet.
