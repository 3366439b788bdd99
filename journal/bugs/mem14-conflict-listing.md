# `conflicts` ran out of memory on large lost values

- **Found by.** An independent, model-run test.
- **Symptom.** Twenty values of 25 MB could not be listed.
- **Cause.** The report held all listed conflicts.
- **Fix.** That of mem9.
- **Cost.** The command keeps a read snapshot while it prints.
- **Tests.** `repro/regressions/conflicts_exhaust_heap.py`, and `InspectionTest` for `--site`.
