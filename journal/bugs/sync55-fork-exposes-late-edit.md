# A restored site's fork exposes a late edit that has lost

- **Found by** a review of the replay of late batches, confirmed by a unit test.
- **Symptom.** An edit older than the horizon showed over a newer value while the write that decides the cell was held.
- **Cause.** That write counted as applied because a batch on a fork of its author's chain had a later clock.
- **Fix.** A write in the clock range of a held batch counts as unapplied, both when clocks are restored and when batches are grouped.
  A late batch still stores one clock per author, so of writes on two held branches it awaits the later one.
- **Cost.** At most one more scan of `_syncline_held` per reply of row clocks, and per plan or transaction that replays such batches.
- **Test.** `AwaitedWriteTest.hidesLateEditAlthoughForkOfLaterWriterHasLaterClock`.
