# A restored edit made another site list a false conflict (list8)

- **Found by** an independent, model-run test of core replication.
- **Symptom.** A laptop overwrote a value whose clock it had collected, and was restored before it synced. The value's author listed it as `overwritten`.
- **Cause.** The edit kept what the replaced file had shown, which was no clock, but was sealed with the horizon and completeness time of the backup. The replacement of a corrupt file used the snapshot's in the same way.
- **Fix.** `EditHorizons` carries both with the edits, also through a second restore, until they are sealed. Taking the backup's clock instead was rejected, because the write can be newer than the backup.
- **Cost.** One entry of `_syncline_meta` while such edits are unsealed.
- **Tests.** `conflicts/restored_edit_of_collected_value_lists_false_conflict.py`, `CollectedConflictTest`.
