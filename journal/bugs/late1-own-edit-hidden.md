# A laptop stopped showing its own edit after a migration

**Found by** an independent, model-run test of the faults that the manual admits.

**Symptom.** A job that was completed offline was `new` again after a successful sync, while headquarters was down.

**Cause.** The laptop applied the migration, whose rows lack its edit, before the correction existed.

**Fix.** `CorrectionWait` postpones the migration until headquarters has confirmed the site's late edits, and the corrections commit with it. [The design](../correction-waits.md) has the costs.

**Tests.** `tests/system/corrections/own_edit_hidden_after_migration.py`, `UncorrectedEditHistoryTest`. The script required the new table on the laptop, and accepted any listing. It now requires the edit on either version, and again after the migration.
