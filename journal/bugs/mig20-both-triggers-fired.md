# A local trigger and its replacement both fired

- **Found by** an independent, model-run test of the migration fixes.
- **Symptom.** A running total was 93 instead of 62.
- **Cause.** A regression of mig11's fix: every trigger that existed at any UPDATE fired for the combined one.
- **Fix.** `TransformTriggers` matches each UPDATE against the OF clauses of the triggers that exist then. It refuses a
  trigger that exists for only some matching UPDATEs, unless the file updates a rebuilt table or refills the local one.
- **Cost.** Such a file must be split.
- **Tests.** `LocalStatementOrderTest`, `repro/regressions/trigger_and_replacement_both_fire.py`.
