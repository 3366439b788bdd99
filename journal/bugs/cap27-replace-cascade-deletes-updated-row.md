# REPLACE differs from SQLite in a table that cascades to itself

- **Found by** a comparison of 20,000 random statements with SQLite, while fixing [cap26](cap26-replace-cascade-deletes-new-row.md).
- **Symptom.** An `UPDATE OR REPLACE` deletes its own row where SQLite refuses it, or keeps a row that SQLite's cascade deletes.
  A few INSERTs under a declared conflict clause also differ.
- **Cause.** The triggers delete a UNIQUE duplicate after the row is stored, and SQLite before.
- **Attempt.** The check of cap26 on UPDATE corrected 145 statements, but refused 218 in which SQLite deletes the row too. Not fixed.
- **Tests.** `repro/clients/replace_cascade_deletes_updated_row.py`, expected to fail.
