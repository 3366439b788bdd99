# A late row silently replaced another row of a new table

**Found by** an independent, model-run test of migrations.

**Symptom.** The file copied rows and then declared their key with CREATE UNIQUE INDEX. Two rows with one key became one, also at `migrate`.

**Cause.** A run creates a plain index if a UNIQUE one fails, to tolerate merged duplicates. That included the index of a key.

**Fix.** A duplicate key fails the run, and `migrate` refuses the file and names the key. A shadow replica in which 0.4.0 has accepted duplicates may keep that many; otherwise its corrections would end at the upgrade.

**Cost.** One grouped scan of each written table without a rowid key.

**Tests.** `corrections/duplicate_key_merges_late_rows.py`, `FailedRunTest`.
