# Hibernate's bulk UPDATE of a JOINED hierarchy fails (open)

**Found by** an independent, model-run test of clients and ORMs.

**Symptom.** It fails with "no such table: HT_asset", before any change.

**Cause.** Hibernate's SQLite dialect keeps the ids in a permanent table of the main database. The driver refuses to create it, and Hibernate ignores that error.

**No fix.** Accepting the table would contradict the documented refusal of DDL. A dialect of Syncline's own could choose another strategy, and was not built. With Hibernate's `InlineMutationStrategy` the UPDATE works, and the application guide has that setting.

**Test.** `tests/system/driver/hibernate_joined_bulk_update_fails.py` checks both strategies, with the Hibernate release of the driver's unit tests.
