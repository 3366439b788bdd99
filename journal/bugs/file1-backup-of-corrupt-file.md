# Backup of corrupt file

Found by an independent, model-run test of the operator's tools. `backup` of a corrupt `data.db` exited with 0 and replaced the
previous backup by one that `restore` rejected, keys included.

**Cause.** It copied pages without a check.

**Fix.** It checks its copy before it writes the file. `restore` into a new directory now extracts the keys of such a backup. Each
backup reads the copy once more.

**Tests.** `repro/operations/backup_of_corrupt_file.py`, `BackupTest`.
