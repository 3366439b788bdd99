# A pending migration held the edits of an author that had not applied it

- **Found by** an independent, model-run test of the fixes to held updates.
- **Symptom.** A pinned site held all edits after an UPDATE of a deleted row whose key a later migration inserts.
- **Cause.** The fix of [sync57](sync57-migration-row-splits-transaction.md) awaited a migration's INSERT whatever the author's version.
- **Fix.** An update awaits only the migrations up to its batch's schema version.
- **Cost.** None.
- **Tests.** `repro/history/pending_insert_holds_pinned_writer.py`.
