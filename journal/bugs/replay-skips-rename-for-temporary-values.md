# Temporary values ignored a rename

**Found by** an independent, model-run test of the replay of exports.

**Symptom.** The script failed with "no such column".

**Cause.** Only statements with a comment `clock` were translated.

**Fix.** The statement has a comment `temporary`, and its identifiers are translated.

**Cost.** None.

**Tests.** `replay_skips_rename_for_temporary_values.py`.
