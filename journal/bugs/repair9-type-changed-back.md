# Values converted by a temporary type replicated

**Found by** an independent, model-run test of replication.

**Symptom.** `'01067'` became `'1067'` everywhere.

**Cause.** Only the present affinity was tried as an explanation.

**Fix.** In a recreated table every affinity is tried, for keys too.

**Cost.** A real, uncaptured write of exactly the converted value is undone; a local table keeps a cell's value.

**Test.** `repro/replication/repair_replicates_converted_values.py`, `RepairInferenceTest`.
