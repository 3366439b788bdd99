# An offline old application's REPLACE erased a concurrent value of an added column (local61, partly open)

**Found by** an independent, model-run test of local objects, snapshots and old applications.

**Symptom.** A pinned application replaces a row after another site has set the added column. The value becomes NULL everywhere, and its author gets a conflict entry.

**Cause.** The INSERT carried the unknown column with the REPLACE's time.

**Fix.** Invariant: a REPLACE of a row by itself is the edit that the application's own version would have made. At feature level 5, `ResetColumns` marks its outbox record, and `EditCursor` omits the unknown columns.
Merges already accept such an INSERT from an older version. `BatchValidator` now accepts it too, and `CollectionFilter` keeps a deleted row's later write of an added column, which such an INSERT reveals.

| Rejected on paper | Obstacle |
|---|---|
| Seal the REPLACE as an UPDATE of the known columns | An earlier concurrent DELETE would remove the saved row, which an INSERT revives (M2) |
| Seal it at the application's version | A transaction that also writes an added column would need two versions in one batch, and the batch would precede the horizon |
| Send the value with its previous time | That time can precede the horizon, and the old laptop would list a write that it never made |

An independent, model-run test of this fix found that `BatchRecovery` wrote the omitted columns again when it recovered a damaged batch (fcl3). It now omits them too (`pins/recovered_old_replace_erases_added_value.py`).
By reading, `BatchReconstruction` still writes them for an INSERT that it rebuilds from a snapshot; no test shows that.

**Still open.** The INSERT carries the columns as before in these cases:

- The site lacks the row. `repair` appends the same records for a row that exists elsewhere, and that INSERT must write every column.
- The REPLACE commits during a seal, or a merge meets its row before the next seal. Repeating the seal could starve it, and the merge can have copied the reset value into the row's clock.

**Cost.** A batch format at level 5, and a mark in the outbox. Each such REPLACE costs one more UPDATE of the outbox. The clocks of those deleted rows are never collected. Not measured.

**Tests.** `OldApplicationTest` (`offlineReplaceKeepsConcurrentValues` against plain SQLite, `concurrentEditsOfReplacedRowsConverge`, `replaceRevealsSameValueAfterCollection`,
`replacesOfCollectedRowsConverge`, `lateReplaceKeepsConvertedValue`), `pins/offline_old_replace_erases_added_value.py`.
`pins/offline_old_replace_of_unreceived_row.py` is an expected failure.
