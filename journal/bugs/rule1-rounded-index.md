# An index on round() was corrupt for SQLite 3.40

- **Found by:** an independent, model-run test of storage.
- **Symptom:** after a sync, a 3.40 client could not update a row with 1.5 × 88.13 under an index on `round(hours * rate, 2)`.
- **Cause:** 3.40 computes 132.2 and 3.54 computes 132.19. The rules listed known differences only, and the background check rebuilt the author's valid index.
- **Fix:** `VersionDependence` is an allowlist over a syntax tree with inferred types. A differential run of 3.40.1 and 3.54.1 also found differences in
  `log`, `log2`, `printf('%.2f')`, date parsing, `json_valid(NULL)`, abbreviated JSON paths, `substr` beyond 32 bits, `replace` of '', `LIKE` on blobs,
  and decimal text (8 of 20,000 with eight places). `sin` and `pow` agreed, but use the platform's math library and are refused.
  An existing index gets a warning in `status` and is not rebuilt.
- **Cost:** such schemas are refused. Until the index is dropped, merged rows still get 3.54's entries. The rules go by declared types; docs/schema.md lists the values that still differ.
- **Tests:** `ExpressionDifferentialTest`, `MigrationRefusalTest`, `repro/storage/rounded_index.py`, `repro/storage/version_dependent_schema_upgrade.py`.
