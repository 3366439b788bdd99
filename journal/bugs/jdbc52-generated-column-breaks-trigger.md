# Making a trigger's target column generated held received edits

- **Found by** an independent, model-run test of the fixes to the driver and to publishing.
- **Symptom.** The driver accepted the rebuild.
- **Cause.** The list of error texts lacked this one.
- **Fix.** [That of jdbc51](jdbc51-temp-trigger-blocks-drop.md) removes the list.
- **Cost.** None.
- **Tests.** `LocalTriggerGuardTest`, `repro/regressions/generated_local_column_breaks_trigger.py`.
