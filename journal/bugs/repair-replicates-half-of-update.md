# A repair replicated half of an UPDATE

**Found by** an independent, model-run test of the fixes of `repair`, before their release.

**Symptom.** Every site got one of the two values that a missed UPDATE had written, which violated a CHECK.

**Cause.** The rule for stale copies decided on each cell alone.

**Fix.** If one cell can be stale, all of the row's differences are undone, and `local_unverified_*` keeps the row.

**Cost.** More values must be written again. A missed transaction over several rows can still replicate without its doubtful rows, with exit code 1.

**Tests.** `repair_replicates_half_of_update.py`.
