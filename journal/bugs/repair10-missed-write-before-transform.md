# A missed write was discarded before a pending transform

**Found by** an independent, model-run test of operations.

**Symptom.** `repair` claimed later writes that nobody had made.

**Cause.** A column that the reference had hidden always counted as superseded.

**Fix.** The hidden cell is compared if the reference has it. Otherwise the local value is transformed, and the result
compared.

**Cost.** None measured.

**Test.** `repro/operations/repair_missed_write_before_transform.py`.
