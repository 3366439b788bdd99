# A merged DELETE cascades to a moved child through a rowid or a lookup

**Found by.** An independent, model-run test of the fixes. Release 0.4.0 does not have it, and its cause comes from reading.

**Symptom.** With `new.rowid` and `old.rowid` in the job triggers of `local_cascade_deletes_moved_child.py`, the reader loses its
local lines. So it does if the local parent has a surrogate key that the triggers look up.

**Cause.** `MirroredColumns` resolves neither rowid aliases nor lookups.

**Fix.** None yet.

**Tests.** None yet.
