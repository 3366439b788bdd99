# An offline old application's REPLACE erases a concurrent value of an added column (open, local61)

**Found by** an independent, model-run test of local objects, snapshots and old applications.

**Symptom.** A pinned application replaces a row after another site has set the added column. The value becomes NULL everywhere, and its author gets a conflict entry.

**Cause.** The INSERT carries the unknown column with the REPLACE's time.

**Status.** No fix has been tried. The INSERT would have to carry the cell's earlier timestamp, or omit the cell.

**Test.** `offline_old_replace_erases_added_value.py`, an expected failure.
