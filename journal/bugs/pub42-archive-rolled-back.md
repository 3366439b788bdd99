# Archive rolled back

Found by an independent, model-run test of the operator's tools. An emulated power loss just after a migration emptied its
archive.

**Cause.** With `synchronous = FULL`, SQLite does not fsync the deletion of a rollback journal. The new `archive/` entry was not
fsynced either.

**Fix.** The archive commits with `EXTRA`, and the site's directory is fsynced, also by `restore`. It costs up to three fsyncs.

**Tests.** `repro/operations/power_loss_rolls_back_archive.py`.
