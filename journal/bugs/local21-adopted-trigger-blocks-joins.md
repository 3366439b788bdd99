# An adopted local trigger prevented joins

Found by an independent, model-run test of the fixes to local objects; no release had it. The trigger read an
unreplicated table, which is empty on a joining site.

**Cause.** local8's fix published every local trigger that names an unreplicated table.

**Fix.** Adoption publishes only those that write an unreplicated virtual table. If they read a local table that they do
not fill, it publishes none and warns.

**Cost.** As in 0.2.0, the other local triggers stay at headquarters.

**Test.** `repro/regressions/adopted_local_trigger_blocks_joins.py`, `adopted_full_text_trigger_blocks_joins.py`.
