# A restored laptop did not list a regained write that had lost

- **Found by** an independent, model-run test of recorded histories.
- **Symptom.** The write arrived from a depot's log after its winner and a collection, and no conflict was listed.
- **Cause.** Collection removes the winner's replaced time. `ConflictDetector` discarded each undetermined loss of a received write as a possible duplicate.
- **Fix.** It lists the write as `undetermined` if no applied batch can contain it.
- **Cost.** A write that precedes an applied batch which this file does not retain can still be a duplicate, and is not listed.
- **Tests.** `repro/history/regained_write_after_winner_unlisted.py`, also with `--new-edit`.
