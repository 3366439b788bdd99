# Corrections ignored the masked writes that 0.4.0 had merged

**Found by** an independent, model-run test of the upgrade from 0.4.0.

**Symptom.** After the upgrade, a correction inserted a row that a migrated laptop had deleted. Another kept a row deleted although an earlier write on the new schema had arrived.

**Cause.** The conversion created `_syncline_masked_write` empty; see [masked writes](../masked-writes.md).

**Fix.** The conversion fills it with the new DELETEs in the replica's row clocks, and the late INSERTs in those of the replica and its shadows. A write that a row clock had already lost under 0.4.0 stays unknown.

**Cost.** Headquarters' conversion reads the row clocks of the tables that its open shadows use, under the write lock; not measured.

**Tests.** `tests/system/upgrade/correction_revives_row_deleted_before_upgrade.py`, `tests/system/upgrade/previous_correction_erases_write_after_upgrade.py`.
