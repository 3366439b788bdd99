# A depot's stale page was not repaired from the log

**Found by** an independent, model-run test of the fix for repair23.

**Symptom.** Headquarters kept an overwritten adopted value, and gave it to a joining site.

**Cause.** Only a logged value counted as an overwritten one, and no log has an adopted value.

**Fix.** A depot always shows the logged value, and holds its own for `compare --keep held`. A device that has copied the held value is repaired too.

**Cost.** An UPDATE with triggers disabled on a depot is not shown until `--keep held`. The same stale page on a device is listed and needs `--keep depot`:
it equals such an UPDATE, which must stay there.

**Tests.** `repro/limits/stale_adopted_page_not_repaired.py`, `repro/limits/only_depot_holds_uncaptured_update.py`, `ContentComparisonTest`.
