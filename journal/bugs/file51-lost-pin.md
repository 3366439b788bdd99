# Lost pin

Found by an independent, model-run test of the operator's tools. Fetching a lost `data.db` silently removed the pin.

**Cause.** Only that file had it.

**Fix.** The file `pin` has a copy, which is refreshed whenever the pin is set or the replica opened. If the snapshot is newer,
the pin is raised with a warning.

**Tests.** `repro/operations/missing_file_loses_pin.py`.
