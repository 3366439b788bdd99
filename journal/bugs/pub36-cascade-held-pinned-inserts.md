# A pinned site held inserts after a file deleted a parent row

- **Found by** an independent, model-run test of the migration fixes. No release had it.
- **Symptom.** A pinned site applied no newer inserts into a table with ON DELETE SET NULL.
- **Cause.** The target of a foreign-key action got a new column id, like that of a residual UPDATE.
- **Fix.** It keeps its id, because the action does not change the meaning of its values.
- **Cost.** None.
- **Test.** `repro/regressions/cascade_holds_pinned_inserts.py`.
