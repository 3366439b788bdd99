# A late value that became NULL was unlisted if an adjacent value converts

- **Found by** an independent, model-run test of the fixes to the driver and to publishing.
- **Symptom.** `time('9:30')` was lost silently, because '19:30' is valid.
- **Cause.** [pub50](pub50-late-value-becomes-null.md) still compared adjacent values.
- **Fix.** Every value that becomes NULL is listed, unless it is empty text.
- **Cost.** More harmless edits are listed.
- **Tests.** `repro/regressions/null_beside_valid_value_unlisted.py`.
