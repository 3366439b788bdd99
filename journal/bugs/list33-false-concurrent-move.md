# A DELETE is listed although the moved row is deleted too

**Found by.** An independent, model-run test of the fixes. Release 0.4.0 does not have it, and its cause comes from reading.

**Symptom.** In `delete_of_moved_row_is_unlisted.py`, let headquarters delete the job after moving it. The laptop still lists a
`concurrent_move`.

**Cause.** `findConcurrentMove` sees only the source partition.

**Fix.** None yet.

**Tests.** None yet.
