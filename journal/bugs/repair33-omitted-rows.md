# `repair` replicated the rows that a rebuild omitted as DELETEs

**Found by** a model-run review of `SuspectedLoss`.

**Symptom.** A manual rebuild with `INSERT OR IGNORE` omitted a row. `repair` exited with 0 and deleted it on every site.

**Cause.** Absent rows and cleared values counted as writes while at least as many were unchanged.

**Fix.** They never count as writes, because a later DELETE leaves the same table. `repair` restores them, lists the rows in
`local_absent_<table>`, prints the DELETE and exits with 1.

**Cost.** A real DELETE, or a write of NULL, zero or the default, in a rebuilt table must be repeated after `repair`.

**Tests.** `repro/operations/rebuild_omits_rows.py`, `RepairInferenceTest`.
