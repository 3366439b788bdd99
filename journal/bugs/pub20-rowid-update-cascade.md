# `SET rowid` lost its cascade

- **Found by** an independent, model-run test of migrations.
- **Symptom.** Children kept the old key of their parent.
- **Cause.** The planner matched only the key's declared name.
- **Fix.** Names of the rowid resolve to the key.
- **Cost.** None known.
- **Tests.** `IndirectWriteTest`, `repro/schema/rowid_update_skips_cascade.py`.
