# An application's collation failed `violations` (client19)

**Found by** an independent, model-run test of the clients.

**Symptom.** "no such collation sequence", and no violation was listed.

**Cause.** The query for a local child table sorted by its key.

**Fix.** It sorts with BINARY. A WITHOUT ROWID table with such a key cannot be scanned at all, and was left out until [client63](client63-violations-omit-collated-table.md).

**Tests.** `violations_fail_on_local_collation.py`.
