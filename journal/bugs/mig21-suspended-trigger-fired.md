# A suspended local trigger fired

- **Found by** an independent, model-run test of the migration fixes.
- **Symptom.** A file dropped a trigger, ran an UPDATE and created it again. It fired and deleted a laptop's local rows.
- **Cause.** `StepPlanner` kept every trigger whose final text was unchanged.
- **Fix.** It drops one that misses a write of the file, or whose local table the file writes, and installs it only for
  the writes that it saw.
- **Tests.** `LocalStatementOrderTest`, `repro/regressions/dropped_trigger_still_fires.py`.
