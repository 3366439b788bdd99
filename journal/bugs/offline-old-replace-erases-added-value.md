# An offline old application's REPLACE erases a concurrent value of an added column (open, local61)

**Found by** an independent, model-run test of local objects, snapshots and old applications.

**Symptom.** A pinned application replaces a row after another site has set the added column. The value becomes NULL everywhere, and its author gets a conflict entry.

**Cause.** The INSERT carries the unknown column with the REPLACE's time.

**Status.** No fix has been built. `BatchValidator`, also that of 0.4.0, rejects an INSERT that omits a column of its version, or has a cell before its own time. Three designs remain, all on paper:

| Design | Obstacle |
|---|---|
| Seal the REPLACE as an UPDATE of the known columns | An earlier concurrent DELETE would then remove the saved row, which an INSERT revives (M2) |
| Seal it at the application's version | A transaction that also writes an added column, as through a trigger, would need two versions in one batch |
| At feature level 5, let an INSERT omit the columns after a stated version | A new batch format, for the codec, both merge writers, the unsealed rows and `export`. This one would work |

**Test.** `offline_old_replace_erases_added_value.py`, an expected failure.
