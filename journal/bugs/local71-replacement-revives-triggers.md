# The replacement of a file with another version or a damaged schema revived local triggers (local71)

**Found by** an independent, model-run test of the fixes.

**Symptom.** Published full-text triggers that a site had dropped came back over its stale index, and an UPDATE failed with "database disk image is malformed".

**Cause.** [The first fix](replacement-revives-dropped-local-trigger.md) applied only if the old file's schema was readable and had the snapshot's version.

**Fix.** At another version, an absent object counts as dropped if the old file's version publishes it and no later migration defines it.
With a damaged schema, a dropped trigger cannot be told from an unreadable one. It comes back, its table's full-text indexes are rebuilt, and the warning names the table.

**Cost.** One rebuild of each such index. Not measured.

**Tests.** `LocalTableSalvageTest.omitsDroppedTriggerAlthoughSnapshotIsNewer` and `rebuildsIndexOfTriggerThatDamagedSchemaLacks`.
