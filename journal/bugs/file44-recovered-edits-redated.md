# Edits that were recorded again overwrote later writes

**Found by** an independent, model-run test of the fixes to `restore` and `repair`.

**Symptom.** After an outbox page was damaged, its edits beat writes that other sites had made since.

**Cause.** The comparison with the tables appended them at the present time.

**Fix.** `ClearedRanges` moves each into the first unreadable range that follows its row's clock and the readable writes of its values,
with the time at which that range began. An earlier wall time alone would not do, because timestamps increase along an outbox.

**Cost.** Such an edit can lose to a concurrent write that was made before it, but after the start of the range.

**Tests.** `SalvageFuzzTest`; `repro/operations/salvage_redates_unreadable_edits.py`.
