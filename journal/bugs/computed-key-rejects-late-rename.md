# A late rename did not reach a copy under `min(id)`

**Found by** an independent, model-run test of the correction fixes, before their release.

**Symptom.** With `SELECT min(id), name FROM customer GROUP BY name`, a late rename of a customer was listed and not corrected.

**Cause.** The identity of the row is the name, so the renamed row counted as another row for its own key.

**Fix.** A group may take the key of one that no longer exists, if the key names a source row and no known reference to the table exists.

**Cost.** With a reference to the table the rename is still listed, because it cannot be told from a reassignment of the only row of a group.

**Tests.** `corrections/computed_key_rejects_late_rename.py`, `PublishedKeyTest`.
