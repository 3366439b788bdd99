# The comparison reverted an UPDATE made with triggers disabled (partly fixed)

**Found by** a model-run review of the content comparison.

**Symptom.** The logged value replaced the committed one.

**Cause.** Every value that contradicted the log counted as damage.

**Fix.** Only a value that a flipped bit or a stale page explains does. Any other stays and is listed, and `sync` exits with 1.

**Open.** An UPDATE that changes one bit, such as 10 to 11, or that restores an earlier logged value, leaves the same file as that damage. It is reverted, with a warning, and `syncline_differences` keeps it.

**Cost.** Damage of several bits needs `compare --keep`, and a snapshot can spread it meanwhile.

**Tests.** `repro/limits/comparison_reverts_uncaptured_update.py`, `ContentComparisonTest`. `repro/limits/comparison_reverts_one_bit_update.py` is expected to fail.
