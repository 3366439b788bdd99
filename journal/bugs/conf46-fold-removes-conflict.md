# A restored backup's fold removed a real conflict

- **Found by:** `repro/faults/support/run_load.py`, seed 910.
- **Symptom:** A backup has an unsent write, which is then sent and loses. The site writes the column again and is restored before it sends that. The entry disappears.
- **Cause:** The restored file folds both edits into one batch, and a folded write counts as knowingly replaced.
- **Fix:** A fold does not clear an entry if its edit replaced the listed winner or a later write.
- **Cost:** The entry also stays if a clone had replaced the write itself before it received the winner and wrote again.
- **Test:** `RestoredConflictTest`.
