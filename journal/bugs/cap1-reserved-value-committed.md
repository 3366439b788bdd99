# A refused duplicate overwrote another row

**Found by** an independent, model-run test of the clients.

**Symptom.** A local trigger's `RAISE(FAIL)` ended a duplicate INSERT after Syncline had written a reserved number into the existing row.
The number replicated, and the guard index was corrupt on every site.

**Cause.** To get SQLite's exact error, triggers write a reserved value into both duplicates and rely on the second write to abort. An
application's trigger can run between the two, and no generated trigger can see a TEMP one.

**Fix.** The triggers first violate a foreign key of a helper table (`RollbackLatch`), so SQLite rolls the statement back however it ends.
Where foreign keys are off, or a newer trigger exists, nothing is written and the probe table raises the error. The reserved values changed,
so the upgrade's new guard indexes are valid on damaged sites. `RAISE(ABORT)` with the exact text was rejected, because programs test the
extended result code.

**Cost.** With `foreign_keys = OFF`, an internal name precedes SQLite's UNIQUE message.

**Tests.** `ExternalClientTest` (96 combinations of trigger and statement per table); `repro/clients/reserved_value_committed.py`,
`repro/clients/upgrade_releases_stopped_capture.py`.
