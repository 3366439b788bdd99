# Releasing one author applied another's value

**Found by.** An independent, model-run test of the replication fixes.

**Symptom.** `quarantine --release AUTHOR` applied a revoked depot's value under the honest author's name, and sites
could then differ (from sync7's fix).

**Cause.** A reconstructed INSERT took every value of the row, so two values could have one timestamp.

**Fix.** A replaced value becomes the column's fallback value, and that INSERT is dated one tick earlier, so the
original wins. It keeps its time if the row's DELETE has that tick.

**Cost.** The column shows its default until the author sends the original or the later write is released.

**Tests.** `RemovedEditsTest`, `repro/replication/release_applies_other_authors_value.py`.
