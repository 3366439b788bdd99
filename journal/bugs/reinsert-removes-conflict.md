# A conflict disappears when its key is inserted again after a corrected UPDATE

- **Found by** an independent, model-run check of a record of requests against the promises.
- **Symptom.** Ana's UPDATE is listed as `deleted`. A corrected file updates that column, and Ben inserts the key again. The entry disappears, although the row shows his value.
- **Cause.** His INSERT writes only the column's successor, so her cell was the latest of its column in a visible row.
- **Fix.** A cell of an ended column does not show after a later INSERT of an application.
- **Cost.** None.
- **Test.** `corrections/reinsert_removes_conflict_of_corrected_column.py`.
