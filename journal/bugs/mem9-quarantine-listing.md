# `quarantine` ran out of memory on large dropped values

- **Found by.** An independent, model-run test.
- **Symptom.** Ten values of 30 MB could not be listed.
- **Cause.** The report held a whole page of entries.
- **Fix.** Entries are printed as they are read (`ReportSource`).
- **Cost.** The command keeps a read snapshot while it prints, and decodes the held edits before a page twice.
- **Tests.** `repro/regressions/quarantine_exhausts_heap.py`.
