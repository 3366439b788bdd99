# A drop erased the value of an UPDATE that awaited its row

**Found by** an independent, model-run test of the limits that the journal admits.

**Symptom.** Headquarters listed an UPDATE as `lost_row`. After a migration had dropped the column, the value was in no table, archive or list,
and the quarantine still counted the entry.

**Cause.** The archive copied only the table. The values of a row without an INSERT are in its clock, which omits dropped columns.

**Fix.** `DropArchive` adds those values to `syncline_late_value`, in the transaction that archives the table. Every site then removes the entries
that have no value left. Listing them as `dropped` was rejected: headquarters had them before the drop, and a site that only lacks the INSERT would list an archived value.

**Tests.** `tests/system/sync/drop_erases_lost_row_update.py`, `BatchSchedulerTest.archivesDroppedValueOfLostRow`.
