# Killed replacement

Found by an independent, model-run code review. A kill during the replacement of a corrupt file dropped the unsent edits without a
warning.

**Cause.** Between two renames the file was missing, so the next sync installed a plain snapshot.

**Fix.** The replacement is [one transaction](file2-restore-beside-idle-client.md), which also stores the warning about losses.

**Tests.** `repro/review/salvage_killed.py` and `repro/operations/missing_file_fetch_killed.py`, which kill at each step.
