# A server in a container deleted a running backup's files

**Found by** an independent, model-run test of the operator's procedures.

**Symptom.** `backup` failed while headquarters corrected a migration.

**Cause.** A temporary directory counted as abandoned if no process had the id in its name, which is so in another PID namespace.

**Fix.** Its user also holds a file lock, and only an unlocked directory is deleted.

**Cost.** One lock file.

**Tests.** `container_server_deletes_backup_scratch.py`.
