# After a restore of headquarters, a laptop migrates before its second correction

- **Found by** an independent, model-run test of the core.
- **Symptom.** Two files each moved a column of a late edit. The laptop reached the last version without its value, until the second correction came.
- **Cause.** A correction is late for a later file by the clock of its envelope, which was that of the chain's head plus one. After a restore, the head can precede batches that headquarters has regained or taken over. The later file had seen those, so the correction counted as one of its inputs.
- **Fix.** Invariant: the envelope of a correction has a greater clock than every batch of headquarters that it has applied. Like a batch of edits, it then names the branch whose clock it passes.
- **Cost.** After a restore, a migrated site applies a correction only once it has that branch.
- **Test.** `UncorrectedEditHistoryTest.correctionOfRestoredHeadquartersIsLateForNextFile`. The tester's script depends on timing, and is not in the suite.
