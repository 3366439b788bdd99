# A trailing `defer_foreign_keys = OFF` committed orphans

- **Found by** an independent, model-run test of the fixes to the driver and to publishing.
- **Symptom.** `sql` exited with 0 and left a row without its parent.
- **Cause.** The first fix of admin32 ran the pragma before the commit, which discards SQLite's count of violations.
- **Fix.** [That of admin33](admin33-deferral-breaks-atomicity.md).
- **Cost.** None.
- **Tests.** `SqlExecutorTest`, `repro/regressions/defer_pragma_commits_orphan.py`.
