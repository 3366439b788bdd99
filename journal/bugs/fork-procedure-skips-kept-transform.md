# The replay of an export skipped a conversion

**Found by** an independent, model-run test of the runbook.

**Symptom.** The kept branch had converted prices to cents, and the script stored 15 instead of 1,500. Any export that ran on a later version did the same.

**Cause.** The script named columns, and nothing said in which version its values were.

**Fix.** See [replaying exports](../export-replay.md).

**Cost.** A script fails on a site that has replaced its table or column, where it ran by name before.

**Tests.** `ExportReplayTest`; `fork_procedure_skips_kept_transform.py`.
