# A second clearing migration cancelled a counter reset

- **Found by** an independent, model-run test of the fixes to publishing.
- **Symptom.** A third migration continued after the old keys.
- **Cause.** `DeclaredCounters` compared the final counter only with the restored one, which was already lowered.
- **Fix.** A counter that was restored as lowered is recorded as lowered.
- **Cost.** None.
- **Tests.** `MigrationKeyTest`, `repro/schema/second_clearing_ignores_counter_reset.py`.
