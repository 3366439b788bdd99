# A row of an unknown partition ended the corrections of later files

**Found by** an independent, model-run test of the upgrade from 0.4.0.

**Symptom.** A correction of 0.4.0 had left such a row. The first late edit of a later file that updated its table ended that file's corrections.

**Cause.** `FileRunner.checkResult` allowed invalid rows only in the baseline of a file that 0.4.0 had corrected itself.

**Fix.** A baseline may also have rows of the unknown partitions that its input has. Later runs may still have no more than the baseline.

**Test.** `tests/system/upgrade/unknown_partition_row_ends_later_corrections.py`.
