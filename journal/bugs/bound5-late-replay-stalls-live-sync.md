# A replay of 2 million late edits delayed live edits (bound5)

- **Found by** an independent, model-run test of the brief's scenario.
- **Symptom.** A live edit waited 14 s behind the replay.
- **Wrong guess.** That no merge runs between the steps of a replay. Stack traces showed one step, in one SQL transaction.
- **Cause.** The author's 20 transactions were one batch. A plain client records no commit points, and neither did a `sync` that reached no depot.
- **Fix.** A watcher already records them while offline. Now any failed round records a commit point once 20,000 records or 1 MiB follow the last one. A live edit then waits for one step of 500,000 edits.
- **Not changed.** One transaction of millions of edits, or a plain client's edits while no Syncline process runs, still take one step. Splitting them would break P6; see [jdbc23](jdbc23-merge-holds-lock.md).
  Saves proceed meanwhile ([bound8](bound8-large-batch-blocks-saves.md)).
- **Cost.** One short write transaction for each such point.
- **Tests.** `sync/late_replay_stalls_live_sync.py` counts the late edits that apply while a live edit waits.
  `BoundedWorkTest.replayOfHugeTransactionTakesSeveralStepsAndOneCommit` is the expected failure for one huge transaction (bound11).
