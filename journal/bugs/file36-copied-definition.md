# A fleet built from a replica's CREATE statements lost its UNIQUE constraints

**Found by** an independent, model-run test of the runbook.

**Symptom.** `init --from` succeeded, and the new fleet accepted duplicates.

**Cause.** A replica stores the constraint as a plain index and triggers, and its table's text had no trace of it.

**Fix.** A comment now stands for each removed constraint. Adoption refuses a table with more such comments than UNIQUE
constraints.  The plain index that stands for a UNIQUE one has the comment too, and adoption refuses it.

**Given up** for definitions that an earlier release published. Their text equals that of a table or index which never was UNIQUE,
and `init` has no other input.

**Cost.** None measured.

**Tests.** `AdoptionTest`; `repro/sizes/new_fleet_loses_unique.py`.
