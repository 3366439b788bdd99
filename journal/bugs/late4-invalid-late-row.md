# A late row violated the new schema until its correction

**Found by** an independent, model-run pilot of an ordinary application.

**Symptom.** After its laptop had migrated, an offline invoice had NULL in a NOT NULL column, and saving it failed.

**Cause.** The laptop applied the migration, whose rows lack its edit, before the correction existed.

**Fix.** `CorrectionWait` postpones the migration until headquarters has confirmed the site's late edits, and the corrections commit with it. [The design](../correction-waits.md) has the costs.

**Tests.** `tests/system/corrections/late_invoice_is_invalid_until_corrected.py`, `UncorrectedEditHistoryTest`. The script named the new column while headquarters was down. It now saves every column of either version, and repeats its checks after the migration.
