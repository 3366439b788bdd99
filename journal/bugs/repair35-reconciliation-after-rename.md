# A rename hid a write without an end record

**Found by** an independent, model-run test of the fix of repair29.

**Symptom.** `INSERT OR FAIL` committed a row, a client renamed a column, and the row never left the site.

**Cause.** `Reconciler` skipped a table with changed capture triggers, and `repair` does not compare a table that was only renamed.

**Fix.** `CapturedNames` reads the present names from a capture trigger. The test also showed that `repair` failed with "malformed
database schema" after a rename under `legacy_alter_table`; it now renames back in that mode.

**Cost.** None measured.

**Tests.** `repro/operations/rename_strands_unreconciled_write.py`, `RepairInferenceTest`.
