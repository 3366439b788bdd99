# Root-owned entries

Found by an independent, model-run test of the operator's tools. After root ran `backup` or `migrate`, the service account could
not serve snapshots or start.

**Cause.** New entries belonged to root.

**Fix.** A process of root gives them to the owner of `identity` when it creates a scratch directory and when it closes the site.
After a kill, or after 0.2.0, any command of root corrects them.

**Tests.** `repro/operations/root_backup_blocks_joins.py`.
