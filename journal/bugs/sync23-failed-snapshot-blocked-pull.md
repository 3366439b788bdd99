# A depot without space for a snapshot served no backlog

**Found by.** An independent, model-run test of depots.

**Symptom.** Every `sync` exited with 4, although the log had everything.

**Cause.** The failure of an optional snapshot counted as a lost connection.

**Fix.** The round pulls the log instead.

**Cost.** None.

**Tests.** `repro/depots/low_disk_depot_blocks_pull.py`.
