# A write that followed a migration was listed as missed (rec55)

**Found by** a model-run review of [the fix that lists such writes](kept-write-skips-migration.md).

**Symptom.** `compare --keep site` listed an uncaptured UPDATE as `missed_migration`, although it followed the migration.

**Cause.** Such a write has no time, so the order is unknown, but the entry stated it.

**Fix.** It is listed as `possibly_missed`. It cannot be omitted: the same write before the migration leaves the same file, if the statements did not change its row.

**Cost.** The user still checks and acknowledges the entry.

**Tests.** `drift/kept_write_after_migration_is_listed_as_missed.py`.
