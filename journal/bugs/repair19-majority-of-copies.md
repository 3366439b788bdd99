# Copies of a damaged depot outvoted intact sites

**Found by** the process checker.

**Symptom.** Depots that had joined from a damaged one overwrote a laptop's right value while headquarters was down.

**Cause.** Any majority replaced a row, although its members can be copies of one file.

**Fix.** Only a majority that includes headquarters does. Otherwise the row is listed, and `sync` exits with 1.

**Cost.** A damaged value that no log has stays while headquarters is down. At headquarters it needs `compare --keep`.

**Tests.** `repro/limits/damaged_depots_outvote_device.py`, `ContentComparisonTest`.
