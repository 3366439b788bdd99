# sync54: a snapshot load removed applied transactions until the log merged them again

- **Found by:** the process checker (seed 915), as a lead. A simulation reproduced the symptom; that run's record was not traced.
- **Symptom:** Rows of other sites vanished for a moment. If the snapshot only held their batch, they stayed away until headquarters was reachable, and `sync` reported the held edits.
- **Cause:** A snapshot that cannot be joined replaces the site's contents. The entries that it lacks were merged again in a later commit.
- **Fix:** A device pulls the log instead. If the log does not reach back, or the site is a depot, it requests up to three newer snapshots while its entries reach the sender.
- **Open:** The rows still vanish if the last of those lacks them, if a required snapshot only holds their batch, or if the site recovers skipped entries. A refusal there would stop its pulls.
- **Rejected attempt:** `SnapshotCatchUp` refused every snapshot that lacks or holds an applied batch. The laptop in
  `ReplacingSnapshotTest` then failed its round without receiving any new row, which lasts for as long as the depot holds that batch.
- **Cost:** Up to four more downloads in such a round; not measured.
- **Test:** `ReplacingSnapshotTest`, which also has the open case of a held batch.
