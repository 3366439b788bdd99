# A restored backup's fold removes a real conflict (open)

- **Found by:** `repro/faults/support/run_load.py`, seed 910.
- **Symptom:** A backup has an unsent write, which is then sent and loses. The site writes the column again and is restored before it sends that. The entry disappears.
- **Cause:** By reading: the restored file folds both edits into one batch, and a folded write counts as knowingly replaced.
- **Fix:** None yet. A fold does not say which edit replaced which, so keeping such entries would also list writes that were replaced knowingly.
- **Test:** An expected failure in `RestoredConflictTest`.
