# `quarantine --replay` hid a failed migration

- **Found by** an independent, model-run test of the operator's tools.
- **Symptom.** It exited with 0 and named no cause.
- **Cause.** The command did not read the result.
- **Fix.** It exits with 1 and the cause after a failed migration, or with drift.
- **Cost.** None known.
- **Tests.** `repro/operations/replay_hides_failed_migration.py`.
