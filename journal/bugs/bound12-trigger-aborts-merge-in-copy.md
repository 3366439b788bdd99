# A save that fires a local trigger aborts a merge in a copy (open)

**Found by** an independent, model-run test of [bound8's fix](bound8-large-batch-blocks-saves.md).

**Symptom.** While 240 MB of photos merged, an application saved in another table that has a local trigger. Three copies were aborted, and the SQL writer then held the lock.
The longest save took 3.1 s, against 3.6 s before that fix, and the sync 26 s instead of 8.6 s, in one run each on an overloaded machine.

**Probable cause.** The saves that `StagedLoad` repeats in the copy fire their trigger there, so the local table has changed on both sides.

**Not fixed.** Skipping the copy on every site with a local trigger would save the attempts, but block saves that now proceed.

**Test.** `tests/system/sync/unrelated_trigger_aborts_merge_in_copy.py`, an expected failure.
