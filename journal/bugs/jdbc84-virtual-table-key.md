# The generated key of a full-text insert was -1

**Found by** an independent, model-run test of the driver.

**Symptom.** With named key columns, an insert into an FTS5 table returned -1, and one into a view returned NULL and a count of 1.

**Cause.** The driver added RETURNING, which SQLite evaluates without the assigned key for both.

**Fix.** A virtual table gets no such clause, and gives `last_insert_rowid()`.

**Undone.** Omitting it for views too lost the keys that a statement supplies, as a test of the fix showed. So a view still returns its own values,
which are NULL for a key that its trigger assigns, and counts them.

**Cost.** One query when such an insert is prepared; not measured.

**Tests.** `LocalObjectTest`, `tests/system/driver/full_text_generated_key_is_wrong.py` and `view_insert_has_no_generated_key.py`.
