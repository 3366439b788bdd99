# A reused key revived the children of the row that a correction had deleted

**Found by.** An independent, model-run test of a record of clients' requests against the promises (rcd13, rcd14).

**Symptom.** A site applied a correction's DELETE and inserted that key again. The next correction returned the old row's
children on every site, and listed the late edit behind the DELETE as `missed_migration`.

**Cause.** `CorrectionGuard` took every write of the key on the new schema for an edit of the deleted row, and kept that
row with its parents and children.

**Fix.** An INSERT whose replaced time is a sent DELETE starts another row, so neither it nor later writes and references keep the old one.
The row clock alone was not enough: a later REPLACE, or a DELETE and INSERT, overwrites that replaced time. So `MaskedWrites` records it.
A first version recorded it only for the tables that the file uses, and missed those that it creates.

The new test's control case showed a second bug: a REPLACE whose author had *not* seen the DELETE got its children back only with the
next unrelated late edit, because the review ignored visible rows. The review now requests a run for that, and for a
row that was restored before the reuse arrived.

**Limits.** If headquarters gets both the INSERT and a later one only in a snapshot, or merged both under 0.4.0, it can lack the record, and keeps the old row's children as before.

**Cost.** One row of `masked_write` for each INSERT over a correction's write, for 90 days. One more run in the two cases above.

**Tests.** `ReusedKeyHistoryTest`, `corrections/reused_key_revives_deleted_children.py`, `corrections/reused_key_lists_effective_delete.py`.
