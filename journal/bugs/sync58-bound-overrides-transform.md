# A restored clock kept a transform from running

- **Found by** an independent, model-run test of recorded histories.
- **Symptom.** During a replay, a late write of a transform's input showed with the old result.
- **Cause.** A held write of the output gave that column a lower bound, which acts as a direct write. Only late batches wait for the held write, and the input's batch was inside the horizon.
- **Fix.** Such a batch precedes a migration inside the horizon, so the output has no collected write. `ClockRestorer` gives that column no bound.
- **Cost.** None known.
- **Tests.** `repro/history/restored_clock_blocks_transform.py`.
