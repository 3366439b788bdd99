# A published key keeps its row

**Problem.** A correction runs a file again, and plain SQLite then gives some keys to other rows: those from `min(id)`, from a temporary
table's rowid, or after a late INSERT. Sites on the new schema have meanwhile stored references to them.

**Invariant.** The result equals plain SQLite's up to one renaming of keys, which later runs only extend.

| Option | Result |
|---|---|
| Keep the file's own keys, as 0.4.0 did | References on the new schema silently name other rows |
| Give each row its stored key at its INSERT | Silently wrong if the file obtains the reference in another way, as with `min(id)` again or `max(id)`, or if the key stands for a source row |
| Fail every run in which a computed key changes | Safe, but it lists ordinary edits of the first row of any group |
| Do not correct such files | It lists every late edit of their tables |
| **Run with the file's own keys, then with the stored ones, and compare** | Chosen |

The first execution is plain SQLite's. If all its keys are the stored ones, it is the result. Otherwise `RenamedResult` compares the second
with it. A cell that the first gives a renamed key gets the stored one, if it has a foreign key or differs between the two. A computed column without
a foreign key that is equal in both, and has only keys of the renamed table, may or may not be a reference; so that renaming is rejected, as is one
that changes any other value. The file's own keys then stay if no published key gets another row. Otherwise the run fails, and the edit is listed.
In a test with four jobs and four technicians, that rule listed an edit needlessly, because an undeclared `job_id` had only keys of technicians.

A computed key is not renamed if it is a foreign key, or if it can be the key of a source row and either the table had it before the file or nothing refers to the table.
A new row first kept its computed key if that was free. `GeneratedCorrectionTest` showed that a restored headquarters then gives it another one, so it now gets a hash of its identity.

The comparison sees only the columns that headquarters computes. So a new table's keys are not renamed if another column has a foreign key to it,
or if two new tables would get different keys for one computed value and one of them has no declared reference. Without any reference, new rows of a new table keep the file's own keys.

## Files of release 0.4.0

Their stored keys and random values are hashes of the old identities. A first plan was to fail each run in which an old identity changes. Instead
each run derives both identities, and the shadow replica maps the new one to the first old one that it saw. The first run after the upgrade has no new edits,
so it learns the identities of the published rows. A fleet below feature level 5 publishes such recipes too, because a headquarters can be restored to 0.4.0.
From level 5 the recipe has the new identities, which a shadow replica that is rebuilt from other rows needs.
