# `compare --keep site` sent writes that a migration had missed

**Found by** an independent, model-run test of the operator's procedures.

**Symptom.** A price stayed in euros after a conversion to cents, and another vanished from `syncline_differences`. Nothing was listed.

**Cause.** An uncaptured write has no time or version, and is sent on the present version. A difference that a migration's statement overwrote counted as resolved.

**Fix.** The site lists the write as `missed_migration` if such a statement is later than the values that the write replaced. An overwritten difference stays in the view. Correcting the write was rejected, because it can as well follow the migration.

**Cost.** A write that followed the migration is listed too, so the reason is now [`possibly_missed`](rec55-kept-write-listed-as-missed.md).

**Tests.** `kept_difference_skips_correction.py`.
