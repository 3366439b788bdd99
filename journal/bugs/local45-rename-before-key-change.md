# A rename before a key change dropped local triggers

- **Found by** an independent, model-run test of the fixes to the driver and to publishing.
- **Symptom.** New rows no longer reached a local table.
- **Cause.** The refusal of [local37](local37-rename-drops-triggers.md) covered only a rename after the rebuild.
- **Fix.** It covers both orders.
- **Cost.** The rename needs its own file.
- **Tests.** `repro/regressions/rename_before_key_change_drops_triggers.py`.
