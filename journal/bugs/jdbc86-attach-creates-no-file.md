# ATTACH did not create a file

**Found by** an independent, model-run test of the driver.

**Symptom.** ATTACH of a new file failed with `SQLITE_CANTOPEN`.

**Cause.** The driver cleared `SQLITE_OPEN_CREATE` so as never to create an empty `data.db`, and ATTACH inherits that flag.

**Fix.** The URI of `data.db` has `mode=rw` instead.

**Cost.** None.

**Tests.** `LocalObjectTest`, `tests/system/driver/attach_creates_no_file.py`.
