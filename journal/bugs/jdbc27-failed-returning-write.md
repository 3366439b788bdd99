# `INSERT … RETURNING` threw but committed

**Found by** an independent, model-run test of frameworks and clients.

**Symptom.** After a passing full disk, each retry added a row.

**Cause.** The driver committed after any failure, as `OR FAIL` needs, also after its own failure to buffer the returned rows. The buffer
kept tables that the I/O error had rolled back.

**Fix.** Only a constraint error commits. A failed buffer rolls the transaction back, and is opened anew.

**Cost.** None measured.

**Tests.** `repro/clients/failed_returning_write_commits.py`.
