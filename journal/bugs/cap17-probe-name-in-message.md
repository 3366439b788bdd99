# With foreign keys off, an internal name precedes SQLite's UNIQUE message

**Found by** an independent, model-run test of the fixes for clients.

**Symptom.** A plain client gets the right result code, and a message that starts and ends as SQLite's does.

**Cause.** Only a unique index of the table itself gives both the exact text and `SQLITE_CONSTRAINT_UNIQUE`. That index is empty
between statements, so one row must be stored in it first. A TEMP trigger fires directly after that write, and its `RAISE(FAIL)`
commits the row unless a foreign key prevents it.

**Fix.** None. Reading `pragma_database_list` to exclude TEMP triggers was tried: under `trusted_schema = OFF`, every write then
fails with "unsafe use of virtual table". Writing without the latch brings back the loss of cap1. `RAISE(ABORT, text)` gives the
exact text with `SQLITE_CONSTRAINT_TRIGGER`, which breaks programs that test the code. What remains untried is a real unique index
from which merges exempt the duplicates that they store.

**Cost.** None.

**Tests.** `repro/clients/unique_message_names_internal_table.py` fails.
