# The comparison reverts an UPDATE made with triggers disabled (open)

**Found by** a model-run review of the content comparison.

**Symptom.** The logged value replaces the committed one. `sync` warns, and `syncline_differences` keeps the row.

**Cause.** Such an UPDATE leaves another value under the same row clock, as a flipped bit or a stale page does: 10 to 11 can be either.

**Fix.** None. Replicating the value would spread damage, and only listing it would end the repair of damaged values from the log.

**Cost.** None.

**Tests.** `repro/limits/comparison_reverts_uncaptured_update.py` is expected to fail.
