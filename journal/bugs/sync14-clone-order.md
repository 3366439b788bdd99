# A clone's batches apply out of order once the other copy is 64 ahead

- **Found by** the simulator.
- **Symptom.** The second batch of one copy shows without its first.
- **Cause.** A predecessor below the floor of the 64 remembered hashes counts as applied.
- **Fix.** In part: a predecessor that is held no longer counts as applied, so a pin cannot prolong the fault. It remains for one
  in transit. Recognizing that needs every hash of every site, or a log entry that names the predecessor's position.
- **Failed attempt.** Accepting only the floor's own head as a forgotten predecessor also holds a fork whose predecessor was applied and then
  forgotten: three tests of `AppliedBatchesTest` failed. Both histories leave the same chain record, so a bounded record cannot
  separate them. The site therefore cannot report the fault either. It ends when the predecessor arrives.
- **Cost.** None measured.
- **Tests.** `ClonedSiteMergeTest`, with an expected failure.

The later outcome is in [Copies of a site](../copies-of-a-site.md).
