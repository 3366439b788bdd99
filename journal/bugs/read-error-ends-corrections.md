# One failed read ended corrections

**Found by** an independent, model-run test of leads from earlier tests.

**Symptom.** After one EIO, headquarters deleted an intact shadow replica.

**Cause.** SQLite reports a failed read as corruption, and that closed the shadow.

**Fix.** A shadow closes only if it is absent, or is readable and fails `quick_check`. A second check through SQLite alone was not enough, because an error that lasted for both reads still closed it.

**Cost.** An error that persists needs an operator, whom `status` tells.

**Tests.** `tests/system/corrections/read_error_ends_corrections.py`, `CorrectionInputHistoryTest`.
