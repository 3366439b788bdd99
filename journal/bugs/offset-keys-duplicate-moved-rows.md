# One late INSERT renumbered every moved row

**Found by** an independent, model-run test of migrations and corrections.

**Symptom.** The file moved rows under `id + (SELECT max(id) FROM customer)`. After a late customer, each row that the new schema had edited existed twice.

**Cause.** Only keys that SQLite assigns were stored.

**Fix.** Such keys are [stored and renamed](../published-keys.md). The first version kept the computed keys of a table without references, because `max(id)` can name a source row. A result of arithmetic or a hidden rowid cannot, so it is always renamed.

**Cost.** A second execution of the file.

**Tests.** `corrections/offset_keys_duplicate_moved_rows.py`, `PublishedKeyTest`, `GeneratedCorrectionTest`.
