# A late row got different keys in two tables that share its rowid

**Found by** an independent, model-run test of the correction fixes, before their release.

**Symptom.** A file split a table into two under `rowid`. A late row's halves no longer joined.

**Cause.** Each table renamed the key separately, and a key column never counted as an undeclared reference.

**Fix.** A renaming that splits one computed key is rejected, unless both tables have declared references. New rows of a new table without references keep the file's keys.

**Cost.** In such files, an edit that would give a published rowid to another row is listed.

**Tests.** `corrections/shared_rowid_key_splits_late_row.py`, `PublishedKeyTest`.
