# A restore beside a depot without the log ends corrections (rest86, partly open)

**Found by** an independent, model-run test of restores.

**Symptom.** A restored headquarters loaded the snapshot of a new depot while the older one was down. It closed the shadow replica, so later late edits were only listed. It also listed an edit whose correction every site showed.

**Cause.** The log restarts at the snapshot, so it lacks that edit. The fallback listed every late write that the backup lacked.

**Fix.** The fallback omits the edits that a regained confirmation covers.

**What remains.** The corrections still end, although the returning depot has the edit. A depot never fetches entries below its log's start, and the snapshot lacks the dropped values. That fetch was not attempted.

**Cost.** None.

**Test.** `tests/system/corrections/restore_beside_new_depot_ends_corrections.py` checks the list, and its last promise is an expected failure.
