# `--from-local-rows` omitted default values

**Found by** an independent, model-run test of operations.

**Symptom.** A missed write of NULL was never sent.

**Cause.** Without a reference, a cell without a clock was assumed to hold its default.

**Fix.** Its value counts as unknown, so it is recorded.

**Cost.** None measured.

**Test.** `repro/operations/repair_local_rows_default_value.py`.
