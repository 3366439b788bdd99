# One late NULL ended all corrections

**Found by** an independent, model-run test of migrations.

**Symptom.** A late job without a state gave a lookup row with a NULL `TEXT PRIMARY KEY`. No late edit of any version was corrected afterwards, also after a restart.

**Cause.** SQLite accepts that row, so the run counted as a success. Encoding the difference then threw, outside the isolation of failing edits.

**Fix.** `FileRunner` fails a run whose result has a NULL key or a row above 32 MiB (`InvalidRows`), so the edit is isolated and listed.

**Cost.** One scan of each written table per run.

**Tests.** `corrections/null_key_stops_corrections.py`, `FailedRunTest`.
