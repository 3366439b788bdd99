# A correction inserted a row of an unknown partition

**Found by** an independent, model-run test of the documented features.

**Symptom.** The file computed the partition column from a late value that named no partition. No laptop got the row, and nothing was listed.

**Cause.** Only `migrate` checked partitions.

**Fix.** Such a row fails the run. The names are headquarters' present ones: those of the shadow replica lack partitions that were added after the migration.

**Cost.** One grouped scan of each written partitioned table per run.

**Tests.** `corrections/correction_inserts_unknown_partition.py`.
