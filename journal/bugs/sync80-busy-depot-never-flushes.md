# A busy depot with an edit of its own serves no snapshot

**Found by** running the black-box scripts on a build whose depots merge with a delay of 1.2 s. It was shown only there and in the simulator.

**Symptom.** `join` waited for over 15 minutes, without a message, at a headquarters that had one unsent edit.

**Cause.** A snapshot waits until the depot's sender is idle. Each heartbeat requested another read, and so the sender was never idle while a task waited over a second for the replica's worker, as behind large merges.

**Fix.** The invariant: a flush ends after the push that began with it. The sender gets no further request until then, and later flushes share the next push.

**Cost.** A flush can wait for two pushes; not measured.

**Test.** `BusyDepotTest`, which timed out at delays of 1.5 s and 3 s.
