# A restored refusal moved new edits back

- **Found by** an independent, model-run test of clock errors.
- **Symptom.** After a backup from the time of a refusal was restored, correct edits moved back until the next sync.
- **Cause.** `restore` stored no reading of the clock, so nothing showed that the error had ended.
- **Fix.** It samples the clock after it has merged the outboxes.
- **Tests.** `repro/history/restored_refusal_moves_new_edits.py`.
