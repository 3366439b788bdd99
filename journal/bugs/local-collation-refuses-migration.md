# A local index with an application's collation refused every corrected file

**Found by** an independent, model-run test of the correction fixes, before their release.

**Symptom.** `migrate` failed with "no such collation sequence".

**Cause.** The dry run copies the shadow replica with `VACUUM INTO`, which rebuilds every index.

**Fix.** The copy first drops such indexes. A collation in the definition of a local table is not covered.

**Cost.** None known.

**Tests.** `corrections/local_collation_refuses_migration.py`.
