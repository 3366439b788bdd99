# Missed writes vanished in a pending key change

**Found by** an independent, model-run test of operations.

**Symptom.** The committed row was in no table after the next sync.

**Cause.** A table that the reference had dropped was skipped.

**Fix.** `local_unverified_<table>` keeps its rows, and `repair` exits with 1.

**Cost.** One copy of the table.

**Test.** `repro/operations/repair_before_key_change.py`.
