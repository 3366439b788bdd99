# A dropped internal table stopped pushes

**Found by** an independent, model-run test of regressions.

**Symptom.** `sync` failed with "no such table: _syncline_held".

**Cause.** `repair` recreated no internal table.

**Fix.** It recreates those whose loss changes no merge. For the others it says to export the unsent edits first.

**Cost.** None.

**Test.** `repro/regressions/dropped_internal_table_stops_push.py`, `RepairInferenceTest`.
