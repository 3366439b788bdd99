# A restore discarded a DELETE before a rebuild

**Found by** an independent, model-run test of the fixes of `repair`, before their release.

**Symptom.** After a rebuild of a parent and its child, `restore` removed an unsent DELETE of one child as a cascade.

**Cause.** Without a reference, each row of a rebuilt child counted as a possible uncaptured INSERT, so none refuted the cascade.

**Fix.** A child row that the restored file has too, with the same foreign key, refutes it. Trusting every stored row was rejected: an uncaptured INSERT would then release a real cascade.

**Cost.** The DELETE is still removed and reported if the backup has none of the remaining children.

**Tests.** `restore_drops_delete_before_rebuild.py`.
