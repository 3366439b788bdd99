# A trigger's condition had another result in late rows

**Found by** an independent, model-run test of the core.

**Symptom.** With `WHEN new.level <> 3` on a TEXT column, a late row kept a value that plain SQLite resets.

**Cause.** The transform replaced `new.level`, which has no affinity, by the column, which has one.

**Fix.** `new.x` and `old.x` become `(+x)`, which keeps the collation and has no affinity. The rowid keeps its affinity, as in SQLite. Published migrations keep their expressions.

**Cost.** None.

**Tests.** `tests/system/migrations/transform_gives_trigger_values_affinity.py`.
