# A laptop's own rows vanished in a key change

**Found by** an independent, model-run test of the faults that the manual admits.

**Symptom.** A job that was inserted offline was absent after a successful sync, while headquarters was down.

**Cause.** The laptop applied the migration, whose rows lack its edit, before the correction existed.

**Fix.** `CorrectionWait` postpones the migration until headquarters has confirmed the site's late edits, and the corrections commit with it. [The design](../correction-waits.md) has the costs.

**Tests.** `tests/system/corrections/own_row_hidden_after_key_change.py`, `UncorrectedEditHistoryTest`.
