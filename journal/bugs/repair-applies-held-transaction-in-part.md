# A repair showed half of a held transaction

**Found by** an independent, model-run test of `repair`.

**Symptom.** A pinned laptop restored a dropped table with a value of a transaction that its quarantine held.

**Cause.** A lost value was restored from the reference also if that had a later write.

**Fix.** A pinned site refuses to restore a later write if the reference has edits from above its pin. An unpinned site can still show part of a transaction until its next sync.

**Cost.** Such a site must be unpinned, or needs a reference with the same pin.

**Tests.** `repair_applies_held_transaction_in_part.py`.
