# A restored site sealed at the feature level of its backup

- **Found by** an independent, model-run test of backup, restore and upgrade.
- **Symptom.** At level 5, other sites held the edits of a site that was restored from a backup of 0.3.0 for ten minutes.
- **Cause.** The round sealed before it passed the fleet's level to `data.db`. So the first batch had no segment link, although the file had its predecessor's receipt. The first guess was that the receipt was missing.
- **Fix.** A round raises the file's level before its seal. The seal discards a large outbox that was encoded without links before the connection.
- **Still open.** A depot seals when it starts, before a peer tells it the level. Waiting for a peer would stop the edits of a fleet's only depot. A backup whose last batch was already deleted has no receipt.
- **Duration.** In the depot's script the hold ended once the clocks had advanced by eleven minutes. A recorded load with ten restores (`generators/load/run_upgrade.py 61 --old-release 0.3.0 --faults restore`) still ends with held edits,
  and a tester saw such a hold after 19 minutes; nobody has seen that one end. By reading, `ForgottenPredecessors` observes once in ten minutes, and only the first held batches, so each further restore can add up to twenty.
- **Cost.** Such a large outbox is encoded again, once, under the write lock; not measured.
- **Tests.** `upgrade/previous_backup_held_at_level_5.py`, and `upgrade/previous_depot_backup_held_at_level_5.py` as an expected failure.
