# The generated key of a full-text insert was -1

**Found by** an independent, model-run test of the driver.

**Symptom.** With named key columns, an insert into an FTS5 table returned -1, and one into a view returned NULL and a count of 1.

**Cause.** The driver added RETURNING, which SQLite evaluates without the assigned key for both.

**Fix.** It adds the clause only for an ordinary table. A virtual table gives `last_insert_rowid()`. A view gives no key and SQLite's count, 0.

**Cost.** One query when such an insert is prepared; not measured.

**Tests.** `LocalObjectTest`, `tests/system/driver/full_text_generated_key_is_wrong.py`.
