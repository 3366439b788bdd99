# A watching round hid a failed fetch of row clocks

**Found by.** An independent, model-run test of replication.

**Symptom.** After `startSync()`, `syncOnce()` succeeded although an edit stayed held as `history`.

**Cause.** The problem was dropped, because a pull problem closes the live connection.

**Fix.** It is now part of every status that the session reports, and the connection stays open.

**Cost.** None.

**Tests.** `repro/replication/watching_round_hides_held_history.py`.
