# A second cascade counted as a DELETE

**Found by** an independent, model-run test of ORMs.

**Symptom.** A parent was rebuilt twice. A child that was inserted in between, for a new parent, was deleted on every site.

**Cause.** Further statements counted as cascades only if a row certainly had a parent, and an uncaptured parent is never certain.

**Fix.** They count if a row may have had one. The first version asked only whether the outbox wrote the reference or the parent is stored. The generator then lost an orphan whose uncaptured parent a later DROP TABLE had removed, so a parent table that has lost rows proves nothing either.

**Cost.** More real DELETEs are undone and listed, with exit code 1.

**Tests.** `repair_keeps_second_cascade.py`, `DriftHistoryPropertyTest`.
