# One failing edit during the prompt of `migrate` ended corrections

**Found by** an independent, model-run review of corrections.

**Symptom.** A NULL that arrived between the dry run and the publication made headquarters list every later edit of that migration.

**Cause.** The shadow was copied after the prompt, so it had the edit from the start, and no run could omit it.

**Fix.** The dry run's rows become the shadow, and the edits since then are queued from the log.

**Cost.** `migrate` copies and prunes the database for each corrected file before it asks, which the first background run did before.

**Tests.** `tests/system/corrections/failing_edit_during_prompt_ends_corrections.py`, `CorrectionInputHistoryTest`.
