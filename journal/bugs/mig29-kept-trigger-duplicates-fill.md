# A kept trigger duplicated a file's own fill

- **Found by:** an independent, model-run test of the fixes to local objects and migrations.
- **Symptom:** a local table got a row twice after a rebuild.
- **Cause:** `ResidualMergeOrder` skipped every table that a kept trigger writes.
- **Fix:** it counts the kept trigger, and moves the merge or asks to split the file.
- **Cost:** more files must be split.
- **Tests:** `repro/regressions/kept_trigger_duplicates_local_fill.py`.
