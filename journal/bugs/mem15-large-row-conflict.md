# `sync` hung on a conflict in a row of 510 MB

- **Found by.** An independent, model-run test.
- **Symptom.** A stack trace, and then an idle process.
- **Cause.** `TableRows.findValues` held the whole row. JNI reported the full heap as an undeclared checked exception, which `Worker` did not catch.
- **Fix.** Values beyond 32 MiB of a row go to a temporary file (`ValueSpool`). `Worker` reports every `Throwable`.
- **Cost.** Reading such a row needs its size in free disk space.
- **Tests.** `LargeValueTest`, `repro/regressions/large_row_conflict_hangs_sync.py`.
