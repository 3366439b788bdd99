# After the upgrade, a local trigger's REPLACE deleted children that 0.4.0 had kept (upg70)

**Found by** an independent, model-run test of the upgrade from 0.4.0.

**Symptom.** A local trigger copied each job with REPLACE, and a technician's checklist referred to the copy with `ON DELETE CASCADE`. The first merged UPDATE after the upgrade deleted the checklist, without a warning.

**Cause.** Sync now runs such actions, as plain SQLite does. The same trigger must therefore cascade on a new site and must not on an upgraded one, so no rule on the schema alone satisfies both.

**Fix.** The conversion of `data.db` records each INSERT and UPDATE trigger that can reach an ON DELETE action (`ActionlessTriggers`). Its firings run none,
and are listed with the remedy if one would have reached a row. A trigger that inserts into every such child table without a condition is not recorded: 0.4.0 gave it duplicates. [fix34](fix34-upgrade-deletes-appended-history.md) narrows that to UNIQUE foreign keys.

**Rejected on paper.** Skipping the action of every REPLACE: new triggers would differ from plain SQLite for good. Identifying the trigger by its text: a column's rename changes that, and would silently enable the action.

**Limit.** The test for an unconditional INSERT reads keywords. A trigger that it wrongly records keeps the behaviour of 0.4.0, with a warning. One that avoids duplicates
without `IGNORE`, `ON CONFLICT`, `NOT`, `EXISTS` or `EXCEPT` gets plain SQLite's behaviour.

**Cost.** Entries in `_syncline_meta`, within version 5. An upgraded site and a new one can run one published trigger differently. Speed not measured.

**Tests.** `local_cascade_deletes_rows_without_step.py`, `LocalActionShapeTest.triggerOfEarlierReleaseKeepsChildrenThatItDoesNotRefill`.
