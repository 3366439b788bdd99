# A changed key type replicated rows that nobody wrote

**Found by** an independent, model-run test of the fixes of `repair`, before their release.

**Symptom.** After a rebuild with another key type, `repair` duplicated rows on every site, or revived a deleted one, and exited with 0.

**Cause.** Each row whose key `repair` could not map back became an INSERT. It cannot map an assigned key, the key of a deleted row, or a partly converted composite key.

**Fix.** After a change of the key's type, a row with an unknown key or other values goes to `local_unverified_*`, with exit code 1. The exception is a rowid that kept its value, in a table that lacks no row.

**Cost.** A real INSERT or UPDATE after such a rebuild must be repeated.

**Tests.** `key_type_change_replicates_duplicates.py`, `converted_key_revives_deleted_row.py`, `converted_composite_key_duplicates_rows.py`.
