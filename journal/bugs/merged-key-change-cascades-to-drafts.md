# A merged key change deleted local drafts

**Found by** an independent, model-run test of the client fixes. It was a regression, and never released.

**Symptom.** Another site changed a job's key, and a laptop's drafts, which referred to a local mirror of the jobs, were gone.

**Cause.** A merged key change fires the DELETE trigger, and sync had just begun to run ON DELETE actions between local tables.

**Fix.** Those actions now reach only tables into which a trigger inserts. A batch cannot tell a key change from a DELETE, so the outcome that destroys nothing applies to both.

**Cost.** After a real DELETE, such a draft stays as an orphan on other sites, which `violations` lists.

**Tests.** `merged_key_change_cascades_to_drafts.py`.
