# A restore discarded the refusal in the replaced file

- **Found by** an independent, model-run test of clock errors.
- **Symptom.** The edits of a refused fast clock won after `restore`.
- **Cause.** Clock events were copied only together with edits that the backup lacked.
- **Fix.** If the backup has all unsealed edits of the replaced file, the events alone are merged.
- **Tests.** `repro/history/restore_discards_clock_refusal.py`.
