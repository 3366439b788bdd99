# A late INSERT with an assigned key removed the row of the file

**Found by** an independent, model-run test of earlier tests' leads.

**Symptom.** The file's `INSERT OR IGNORE` skipped its row, and the jobs that referred to it got NULL.

**Cause.** The row got its stored key although a late row had it.

**Fix.** The file's row gets a new key, as in plain SQLite, and the late INSERT is listed as `possibly_missed`. Failing the run instead would merge the two rows into one.

**Cost.** The key changes its row, which no outcome avoids for both authors.

**Tests.** `corrections/late_explicit_key_removes_migrated_row.py`, `PublishedKeyTest`.

**What remains (corr71).** References from the new schema then name the late row; `corrections/late_key_takes_new_reference.py` is an expected failure. Two fixes were examined, and neither was implemented.
Moving the references needs to know whether their authors had seen the late row. No edit records that, and the time of the correction is no substitute, because a restored headquarters sends it again later and would move right references.
Giving the late row a new key needs its references in every table, and the shadow replica has only the file's.
