# A held REPLACE stopped other authors' edits

**Found by** an independent, model-run test of the fixes of partitions and held edits.

**Symptom.** A pinned laptop held all of headquarters' edits after an UPDATE of a row that a newer site had replaced. A restored laptop held its own
UPDATE of a replaced row. Release 0.4.0 applied both.

**Cause.** The wait for the INSERT of a reinserted row also applied to a REPLACE, which has no DELETE that could hide the UPDATE.

**Fix.** An UPDATE of a visible row does not wait if the INSERT that it names has arrived and no DELETE of the row has, or if it is the site's own.

**Cost.** If that INSERT is held and its DELETE is still in transit, the transaction can show in part, as in 0.4.0. An UPDATE still waits for a
REPLACE that has not arrived, because it cannot be told from a second INSERT.

**Tests.** `tests/system/pins/replace_holds_edits_at_pinned_laptop.py`, `tests/system/partitions/restore_hides_own_edits_of_replaced_row.py`,
`BatchSchedulerTest.appliesUpdateOfARowWhoseReplaceIsHeld`.
