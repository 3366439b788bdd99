# Stale local index

Found by an independent, model-run code review. After the replacement of a corrupt file, a local full-text index lacked the
snapshot's newer rows.

**Cause.** Its old shadow tables were copied, and no trigger fired for the difference.

**Fix.** `LocalTriggerReplay` first applies that difference to the readable copy. If the content table is damaged, its indexes are
rebuilt and the warning names it.

**Tests.** `repro/review/salvage_stale_local_index.py`, `SalvageFuzzTest`.
