# A fleet built from a replica's CREATE statements lost its UNIQUE constraints

**Found by** an independent, model-run test of the runbook.

**Symptom.** `init --from` succeeded, and the new fleet accepted duplicates.

**Cause.** A replica stores the constraint as a plain index and triggers, and its table's text had no trace of it.

**Fix.** A comment now stands for each removed constraint. Adoption refuses a table with more such comments than UNIQUE
constraints.  Still open: tables that an earlier release defined have no comment, and neither has the plain index that stands for
a CREATE UNIQUE INDEX.

**Cost.** None measured.

**Tests.** `AdoptionTest`; `repro/sizes/new_fleet_loses_unique.py`.
