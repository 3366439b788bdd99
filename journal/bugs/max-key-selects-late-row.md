# `max(id)` selected a late row instead of the row of the file

**Found by** an independent, model-run test of migrations.

**Symptom.** The file inserted a customer and found it with `max(id)`. The correction moved jobs to a laptop's late customer.

**Cause.** The file's row kept its small key, which plain SQLite would have given above all others.

**Fix.** The file first runs with such a key, and its references are then renamed; see [published keys](../published-keys.md). Not correcting such files also passed the first script, which now requires a late job to be corrected.

**Cost.** A second execution of the file.

**Tests.** `corrections/max_key_selects_late_row.py`, `PublishedKeyTest`.
