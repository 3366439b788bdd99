# A correction gave a published key to another row

**Found by** an independent, model-run test of migrations.

**Symptom.** The file took a lookup table's keys from `min(id)`. After a late edit, a reference written on the new schema named another technician.

**Cause.** Only keys that SQLite assigns were stored.

**Fix.** Computed keys are stored too. Storing them alone was silently wrong if the file computed `min(id)` again for the reference, so the file first runs with its own keys; see [published keys](../published-keys.md).

**Cost.** A second execution of the file while a key differs from its stored one.

**Tests.** `corrections/correction_renumbers_lookup_keys.py`, `PublishedKeyTest`.
