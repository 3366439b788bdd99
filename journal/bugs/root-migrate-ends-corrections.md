# `migrate` as root ended corrections

**Found by** an independent, model-run test of the operator's procedures.

**Symptom.** With the umask 027, `serve` took the new shadow replica for missing.

**Cause.** `Files.exists` is also false if the directory is not readable.

**Fix.** Only `Files.notExists` closes a shadow. Other errors are retried.

**Cost.** The first run can start 30 seconds later.

**Tests.** `tests/system/corrections/root_migrate_ends_corrections.py`.
