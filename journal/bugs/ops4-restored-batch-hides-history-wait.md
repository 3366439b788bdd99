# Late edits stay in the quarantine of a laptop whose horizon has passed their migration

- **Found by** an independent, model-run test of operations.
- **Symptom.** A pinned laptop kept saving 12 days after a corrected migration. A watching laptop then held 318 edits as `ready`, `predecessor` and `history`, and every later `sync` exited with 0. It took a pinned depot and one run in three.
- **Cause.** To learn whether any batch needs collected row clocks, the site examined only the first replayable batch. That batch had its clocks, and needed a later write, whose confirmation followed a correction without clocks. So no clocks were requested again.
- **Fix.** Invariant: a site requests clocks whenever a replayable batch lacks them. While any held batch has restored clocks, it examines all replayable batches.
- **Wrong guess.** The first unit test wrote one transformed column twice. The first write does not need the second, so it passed. A write of another column of that row does.
- **Cost.** One pass over the replayable batches for each check during a restoration; not measured.
- **Test.** `UncorrectedEditHistoryTest.restoredBatchDoesNotHideCorrectionThatAwaitsHistory`. The tester's script depends on timing, and is not in the suite.
