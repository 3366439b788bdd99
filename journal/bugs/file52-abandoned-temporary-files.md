# Abandoned temporary files

Found by an independent, model-run test of the operator's tools. Each interrupted `backup` left a hidden partial file.

**Cause.** Only a `finally` block deleted it.

**Fix.** Its name has the process id, and its writer locks it. The next `backup`, `snapshot` or `export` into that directory
deletes the unlocked ones of ended processes.

**Tests.** `repro/operations/interrupted_backup_leaks_file.py`.
