# A lookup value that a later file seeds listed an effective edit (corr81, corr83)

**Found by** an independent, model-run test of corrections.

**Symptom.** One file extracted a lookup table, and the next seeded `done`. A late edit to `done` took effect, but was listed as `possibly_missed`. After that edit was reverted, the row still lacked the seed's other values.

**Cause.** The first file's correction reuses the seeded row's key. For the second file that is a late INSERT with an assigned key, which was always listed. The first file then kept its lookup row, so the second kept ignoring its seed.

**Fix.** It is not listed if the key keeps a UNIQUE value of the published row. A lookup row that a later file has seeded and no application has written is deleted when its last user is gone. That DELETE precedes the seed, which keeps its key and gets its values back.

**Cost.** A site that is pinned between the two versions loses that row until it migrates.

**Tests.** `tests/system/corrections/seeded_lookup_lists_effective_edit.py`, `retained_lookup_row_erases_seed.py`, `PublishedKeyTest`.
