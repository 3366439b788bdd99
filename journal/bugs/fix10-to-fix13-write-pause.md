# Four faults of the write pause (fix13 partly open)

**Found by** an independent, model-run test of [the write pause](late22-writing-site-never-migrates.md), which had caused them. The scripts are in `tests/system/corrections/`.

| Bug | Symptom | Cause | Fix | Script |
|---|---|---|---|---|
| fix10 | A site whose migration failed blocked saves half of the time | The wait ends before the attempt, which counted as a success | A failure delays the next pause by ten minutes | `failing_migration_repeats_write_pause.py` |
| fix11 | `status` told the operator to end the syncing process's transaction | Its probe sees only a lock | While the site awaits a correction, the message names the pause | `status_blames_write_pause.py` |
| fix12 | An isolated depot kept its own pause until the timeout | Only devices checked the isolation | The depot checks it with each heartbeat | `isolated_depot_keeps_write_pause.py` |
| fix13 | After a short burst of late edits, a large rewrite blocked saves for 30 s | The page writer cannot run during a pause | With a long migration pending, the first pause is delayed by ten minutes | `write_pause_blocks_saves_during_rewrite.py` |

**Cost.** A site that keeps writing reaches a long migration ten minutes later. `_syncline_meta` has one more value.

**Open.** After those ten minutes the rewrite runs under the lock, which is an expected failure in `WritePauseTest`. Building the copies before the pause would avoid that.
It was not tried: the copies live within one task of the replica's worker, which must also seal and merge during the pause.
