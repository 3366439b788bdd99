# A late value that became NULL was unlisted if the transform had it as a result

- **Found by** an independent, model-run test of the fixes to publishing.
- **Symptom.** A late 3 was lost under `CASE ... THEN 3 END`.
- **Cause.** The fix of pub54 exempted every literal of the expression.
- **Fix.** Only empty text is exempt.
- **Cost.** A value that `nullif` names is listed too.
- **Tests.** `repro/regressions/result_literal_becomes_null_unlisted.py`.
