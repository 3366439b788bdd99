# An update of a present row was held as `missing_row`

- **Found by** an independent, model-run test of the replication fixes. No release had it.
- **Symptom.** A pinned laptop held a fitting update, and its author's later edits.
- **Cause.** The fix of sync13 looked the row up before the merge that inserted it, and then awaited a held UPDATE.
- **Fix.** At first a revert. Now an INSERT of the same merge counts, and a held batch is examined again when its row changes.
- **Cost.** Each replay step looks up the awaited rows.
- **Tests.** `repro/replication/present_row_held_as_missing.py`.
