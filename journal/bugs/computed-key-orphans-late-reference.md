# A renamed key orphaned references that the file did not write

**Found by** an independent, model-run test of the correction fixes, before their release.

**Symptom.** A file filled `client` under `min(id)`. After a correction, a job whose reference came from a rebuild, a transform or a later file had no client.

**Cause.** The correction renamed the client's key, and repaired references only in the shadow replica, which lacks those late edits and later files.

**Fix.** A foreign key in a column that headquarters does not compute rejects the renaming. A first attempt tested for written tables, but a rebuilt table is one; see [published keys](../published-keys.md). Giving every new row its computed key was not chosen: it misses published rows, and depends on the order of arrival.

**Cost.** In such files, an edit that would give a published key to another row is listed instead of corrected.

**Tests.** `corrections/computed_key_orphans_late_reference.py`, `computed_key_orphans_later_file.py`, `computed_key_orphans_moved_reference.py`.
