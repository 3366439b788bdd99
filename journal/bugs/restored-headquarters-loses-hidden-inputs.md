# A restored headquarters gave up its old timestamps

**Found by** an independent, model-run test of the operator's procedures.

**Symptom.** After a catch-up from a new depot's snapshot, an offline laptop's edits stayed held as `history`, and its `sync` failed.

**Cause.** The snapshot had erased the hidden inputs, and headquarters replaced its own complete row clocks with the snapshot's. The laptop's failed rebuild then cleared its receipts, so `snapshot` refused to run.

**Fix.** If no older depot exists, headquarters merges that snapshot as `recover` does, and keeps its clocks. A rebuild keeps the receipts of batches that the depot holds. Repairing only the runbook's remedy failed: `recover` refuses the laptop's snapshot, which lacks edits whose clocks headquarters has lost.

**Cost.** Edits between the backup and the snapshot's horizon get the latest time that they can have had, with a warning.

**Tests.** `tests/system/corrections/restored_headquarters_loses_hidden_inputs.py`.
