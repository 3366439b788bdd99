# A clone's batches apply out of order once the other copy is 64 ahead

- **Found by** the simulator.
- **Symptom.** The second batch of one copy shows without its first.
- **Cause.** A predecessor below the floor of the 64 remembered hashes counts as applied.
- **Fix.** In part: a predecessor that is held no longer counts as applied, so a pin cannot prolong the fault. It remains for one
  in transit. Recognizing that needs every hash of every site, or a log entry that names the predecessor's position.
- **Cost.** None measured.
- **Tests.** `ClonedSiteMergeTest`, with an expected failure.
