# Damaged archive file

Found by an independent, model-run test of the operator's tools. One damaged file in `archive/` failed every `backup`, and
`restore` kept it.

**Cause.** `restore` only added missing files.

**Fix.** It moves a corrupt one to `archive/corrupt-ID` and installs the backup's. `backup` checks each file, so it does not
replace a good copy by a damaged one, and names both remedies.

**Tests.** `repro/operations/restore_keeps_damaged_archive.py`.
