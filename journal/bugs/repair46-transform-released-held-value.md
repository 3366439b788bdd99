# A transform released a held value

**Found by** an independent, model-run test of the repair fixes.

**Symptom.** After a migration the damaged value counted as repaired, and `compare --keep site` did nothing.

**Cause.** A transform gives the column a new id, and `HeldValues` took the old id for a dropped column.

**Fix.** A value stays held while the row shows a value derived from its column. `HeldValueDeriver` applies the transforms when it is sent.

**Cost.** If a transform also reads a value that is no longer stored, the user must write the value from `syncline_differences` by hand. The row stays unresolved until then.

**Tests.** `repro/limits/transform_releases_held_value.py`, `ContentComparisonTest`.
