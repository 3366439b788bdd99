# A DELETE is listed although the moved row is deleted too

**Found by.** An independent, model-run test of the fixes. Release 0.4.0 does not have it.

**Symptom.** In `delete_of_moved_row_is_unlisted.py`, let headquarters delete the job after moving it. The laptop still lists a
`concurrent_move`.

**Cause.** `findConcurrentMove` sees only the source partition.

**A fix failed.** It followed the row through the partitions that the site holds, and removed the entry once the row was deleted. An independent, model-run test
then saw a true entry vanish when a second move raced that DELETE. A hidden loss is worse than a needless entry, so it was undone. It also did not help
a laptop that [lacks the new partition](../hold-proofs.md#a-moved-row-that-is-deleted-later-list33).

**Tests.** `partitions/delete_of_deleted_moved_row_is_listed.py`, an expected failure. `partitions/concurrent_delete_hides_second_move.py` guards the regression.
