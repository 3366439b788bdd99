# An orphan let a DROP TABLE's cascade replicate

**Found by** an independent, model-run test of operations.

**Symptom.** A tool rebuilt `job` with foreign keys on, and every site lost its lines.

**Cause.** `DropCascades` rejected a cascade if any row with a non-NULL foreign key outlasted it. An orphan does.

**Fix.** Only a row whose parent certainly existed disproves a cascade (`ReferringRows`, `ParentRows`).

**Cost.** After a parent is dropped, a site with unsent deletes of its children sends nothing until `repair`.

**Test.** `repro/operations/cascade_replicates_beside_orphan.py`, `RepairInferenceTest`.
