# Killed restore forgets revocation

Found by an independent, model-run test of replication. A killed and repeated `restore` forgot a revocation.

**Cause.** Between two renames the site had no `control.db`.

**Fix.** Each database is [overwritten in one transaction](file2-restore-beside-idle-client.md), `control.db` first.

**Tests.** `repro/replication/killed_restore_forgets_revocation.py`.
