# The WAL bugs of older SQLite clients

**Question.** The manual supports SQLite 3.40, and versions before 3.51.3 can lose commits in WAL mode. Can Syncline trigger that?

**The restart race.** The fix in 3.51.3 makes `walCheckpoint` compare the salt after it has locked read mark 0. Without that check, this order loses frames:

1. A checkpoint copies the whole WAL.
2. An old client starts another checkpoint, and reads the header.
3. Another connection's write restarts the WAL.
4. The old client records the old frame count as copied.

Syncline's SQLite has the fix, so it never does step 2. It never does step 3 beside a checkpoint either, because `WalGuard` [restarts the WAL under the checkpoint lock](write-scheduling.md#restarting-the-wal).
Its checkpoints can be step 1. By reading, they only replace one that the client's next commit would run: sync waits for 4,000 frames, and a client for 1,000.
So the race needs two plain connections. These can take all four steps while no Syncline process runs, and a trigger can neither see nor delay a checkpoint. No change of Syncline can prevent that while a replica uses WAL mode.

**Invalid checksums.** `WalGuard` and `WalVerifier` verify other connections' frames before Syncline writes after them.

**Power loss on macOS.** `fullfsync` belongs to a connection, and no trigger can set it.

**Decision.** The application guide states both conditions, and its examples and the example programs set `fullfsync`. Nothing was run on macOS.
A warning is no fix, so both stay known issues (client60, client61).

**Tests.** In `tests/system/capture`, `old_client_checkpoint_loses_commit.py` stops a checkpoint of SQLite 3.40 after step 2, and loses a commit.
`plain_client_lacks_full_fsync.py` shows only that the setting is off, because Linux cannot show that loss.

**Review.** An independent, model-run review accepts the argument for two plain connections as a proof. That Syncline's own writes never take step 3 rests on reading, and on
[one run of 150 s](write-scheduling.md#restarting-the-wal). `fullfsync` has no proof: no trigger can set it, but nothing else was examined.
