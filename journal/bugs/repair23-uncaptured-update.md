# The comparison reverted an UPDATE made with triggers disabled

**Found by** a model-run review of the content comparison.

**Symptom.** The logged value replaced the committed one.

**Cause.** Every value that contradicted the log counted as damage.

**Fix.** On a device, a value that no flipped bit or stale page explains stays and is listed, and `sync` exits with 1. Any other, and each on a depot,
is replaced and held: the site warns until the user decides, and `compare --keep held` sends it to every site.

**Limit.** An UPDATE from 10 to 11 overwrites the record in place, and leaves the same page as a flipped bit. One must be repaired and the other kept, so no site can show the right value in both cases.

**Cost.** The warning after a repair no longer expires. Damage of several bits on a device needs `compare --keep depot`.

**Tests.** `repro/limits/comparison_reverts_uncaptured_update.py`, `repro/limits/comparison_reverts_one_bit_update.py`, `ContentComparisonTest`.
