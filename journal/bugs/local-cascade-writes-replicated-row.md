# A local cascade wrote a replicated row in a merge

**Found by** an independent, model-run test of local objects, snapshots and old applications.

**Symptom.** A merged DELETE cascaded between local tables and fired a trigger that updated a replicated table. That site differed from the others for good.

**Cause.** Merges run local actions, but `LocalObjectRules` follows only triggers.

**Fix.** While sync runs actions, such a trigger raises an error, so the firing is undone and listed.

**Rejected on paper.** Extending `LocalObjectRules` would stop every merge of an upgraded site whose objects worked in 0.4.0, even if the action never runs.

**Tests.** `LocalActionScopeTest`, `local_cascade_writes_replicated_row.py`.
