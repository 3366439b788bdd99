# Damaged outbox page

Found by an independent, model-run test of replication. One damaged outbox page discarded every unsent edit.

**Cause.** The reader scanned all wall times before its first edit.

**Fix.** `ReadableCopy` first copies every readable row into a valid file. Keeping only whole readable transactions would not do,
because plain clients record no commit points. So `OutboxRecovery` keeps every readable write, and records the others again by
comparing the tables with a fresh snapshot, as `repair` does. The replacement now reads and writes every row.

**Tests.** `repro/replication/salvage_discards_readable_edits.py`, `SalvageFuzzTest`.
