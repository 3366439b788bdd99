# A DELETE is listed although the moved row is deleted too

**Found by.** An independent, model-run test of the fixes. Release 0.4.0 does not have it.

**Symptom.** In `delete_of_moved_row_is_unlisted.py`, let headquarters delete the job after moving it. The laptop still lists a
`concurrent_move`.

**Cause.** `findConcurrentMove` sees only the source partition.

**Fix (part).** `MovedRows` follows the row through the partitions that the site holds, after each merge and seal, and removes the entry once the row is deleted.

**Still open.** A laptop that lacks the new partition; [it cannot know](../hold-proofs.md#a-moved-row-that-is-deleted-later-list33). Entries beyond 1,000 in a table are not followed either.

**Cost.** One clock lookup for each such entry in each merge and seal, for up to 30 days. Not measured.

**Tests.** `PartitionSchemaTest.listsDeleteOnlyWhileTheMovedRowExists`. The open part: `partitions/delete_of_deleted_moved_row_is_listed.py`.
