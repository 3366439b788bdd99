# A late INSERT whose result shows was listed as missed

**Found by** an independent, model-run test of corrections across two migrations.

**Symptom.** One file backfills `region` by a join, and the next computes `label = region || '/' || state` and drops both. A late row had the right label, and its `state` was listed as `missed_migration`.

**Cause.** The row merged before its correction, so the transform turned its `state` into NULL, which lists it. The correction made the value effective. That normally removes the entry,
but not if any statement of headquarters had used the table, since that statement could have listed the same write.

**Why the script passed.** With [the waits](../correction-waits.md) the author has the correction before it runs the transform. Headquarters does not wait and still listed the row, but the script read only the author's list.

**Fix.** `_syncline_notice` keeps the rows of every notice, also those that the site lists. An entry is removed unless a notice has it, or an uncorrected statement has used the table.

**Cost.** A write that a notice lists is stored twice; not measured. An entry that an earlier build listed for both a transform and a statement of the same file has no such row, and a later merge can remove it.

**Tests.** `tests/system/corrections/effective_insert_listed_as_missed.py`, which now reads both lists; `IgnoredWriteOrderTest`.
