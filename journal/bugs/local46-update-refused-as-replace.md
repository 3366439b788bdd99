# `migrate` refused a harmless UPDATE of a local table

- **Found by** an independent, model-run test of the fixes to publishing.
- **Symptom.** The UPDATE could replace no row.
- **Cause.** The refusal of local31 counted a declared ON CONFLICT REPLACE for every statement.
- **Fix.** It counts only for a plain INSERT. An UPDATE that does replace a row there is part of local31.
- **Cost.** None.
- **Tests.** `repro/regressions/local_update_refused_as_replace.py`.
