# A held row missed a backfill

**Found by** an independent, model-run test of the repair fixes.

**Symptom.** `compare --keep site` restored the row with NULL in a column that a later migration had filled with a constant.

**Cause.** `HeldValues` evaluated only the transforms that read a held column.

**Fix.** A missing row gets every derived value. A column that was added meanwhile supplies its default as a source.

**Cost.** None known.

**Tests.** `repro/limits/held_row_misses_backfill.py`, `ContentComparisonTest`.
