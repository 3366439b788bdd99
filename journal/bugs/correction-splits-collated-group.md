# A correction split a NOCASE group in two

**Found by** an independent, model-run review of the code.

**Symptom.** After a late DELETE, another spelling represented the group. It got a second lookup row, and the jobs left the one that the new schema had edited.

**Cause.** The identity had the exact bytes of the GROUP BY or DISTINCT value.

**Fix.** The identity has one value for all that SQLite finds equal, under the term's own collation, and for 1 and 1.0.

**Cost.** None measured.

**Tests.** `corrections/correction_splits_collated_group.py`, `PublishedKeyTest`.
