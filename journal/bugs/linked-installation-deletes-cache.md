# Starting through a symbolic link deleted the startup cache

**Found by** an independent, model-run test of the upgrade from 0.4.0.

**Symptom.** With one installation under two paths, each change of path rebuilt `cache/`, and a concurrent command could exit with 1.

**Cause.** The cache records absolute paths, and the launcher kept symbolic links in its home directory.

**Fix.** The launcher resolves them with `cd -P`.

**Test.** `tests/system/upgrade/linked_installation_deletes_cache.py`.
