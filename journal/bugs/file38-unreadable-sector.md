# An unreadable sector blocks a replacement

Found by an independent, model-run test of the fixes to `restore` and `repair`. One sector that failed with EIO made every `sync`
and `restore` fail. No release had it.

**Cause.** The copy of the old file, and SQLite's overwrite of it, read every page.

**Fix.** `UnreadablePages` puts a marker in place of such a page, in the copy and then in the file. The salvage skips rows with
the marker, and an unreadable WAL is reported.

**Tests.** `repro/operations/unreadable_sector_blocks_replacement.py`.
