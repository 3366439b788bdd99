# A repeated clock check was not stored

- **Found by** an independent, model-run test of clock errors.
- **Symptom.** After a sync without edits, a later fast clock moved correct edits back, and a slow clock's edits did not move forward.
- **Cause.** The code that replaces a repeated event deleted the new one.
- **Fix.** The first and the last of repeated checks are kept, for refusals too.
- **Tests.** `ClockEventRetentionTest`, `repro/history/repeated_clock_check_discarded.py`.
