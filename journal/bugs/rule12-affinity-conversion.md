# Conversions by affinity made STORED values diverge

- **Found by:** an independent, model-run test of the schema rules.
- **Symptom:** `REAL AS (substr(...)) STORED` was 1.1337483800000001 at a 3.40 author and 1.13374838 elsewhere.
- **Cause:** the rules checked only a generated column's TEXT affinity, and no comparison.
- **Fix:** `VersionDependence` checks every affinity that a generated column or a comparison applies.
- **Cost:** such expressions are refused, also `INTEGER AS (substr(...))` without a `CAST`. Text from JSON or an untyped column can still diverge (rule15).
- **Tests:** `MigrationRefusalTest`, `repro/schema/affinity_conversion_diverges.py`.
