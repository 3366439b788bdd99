# A lookup value that a later file seeds listed an effective edit (corr81)

**Found by** an independent, model-run test of corrections.

**Symptom.** One file extracted a lookup table, and the next seeded `done`. A late edit to `done` took effect, but was listed as `possibly_missed`.

**Cause.** The first file's correction reuses the seeded row's key. For the second file that is a late INSERT with an assigned key, which was always listed.

**Fix.** It is not listed if the key keeps a UNIQUE value of the published row.

**What remains (corr83).** If another late edit reverts the first, the lookup row stays, so the second file still ignores its seed.

**Cost.** None.

**Tests.** `tests/system/corrections/seeded_lookup_lists_effective_edit.py`; `retained_lookup_row_erases_seed.py` is an expected failure.
