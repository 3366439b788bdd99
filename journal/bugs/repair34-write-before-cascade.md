# `repair` removed committed writes that preceded a cascade

**Found by** an independent, model-run test of the first fix of repair30, before any release had it.

**Symptom.** Up to 261 of 500 rows that a client had inserted directly before a DROP TABLE were gone after `repair`.

**Cause.** That fix took every preceding write of that millisecond to a table of a BEFORE trigger as part of the cascade.

**Fix.** It was undone in 9dbaeb0d. [Its replacement](repair30-cascade-trigger.md) checks the operation and the count.

**Cost.** None.

**Tests.** `repro/operations/repair_undoes_write_before_cascade.py`, `RepairInferenceTest`.
