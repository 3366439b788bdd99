# Large transforms ended all publishing

- **Found by** an independent, model-run test of long-lived fleets.
- **Symptom.** After about 17 price lists of 58 kB, `migrate` refused even CREATE TABLE.
- **Cause.** Transforms stay in the catalog, which has a limit, and were limited only per file.
- **Fix.** `TransformBudget` shrinks with the catalog. Further expressions run at headquarters. A catalog that 0.2.0 has already
  filled stays full.
- **Cost.** Beyond the budget, late edits are listed and not transformed.
- **Tests.** `repro/schema/catalog_limit_ends_publishing.py`.
