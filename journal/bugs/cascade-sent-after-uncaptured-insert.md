# A new child row let a DROP TABLE's cascade replicate

**Found by** an independent, model-run test of `repair`, and another of ORMs.

**Symptom.** A client recreated a parent and its child, and saved one child row. Every old child row was deleted on every site, and `repair` exited with 0.

**Cause.** A stored child row without an outbox write counted as older than the cascade, although its table had no capture. A row that outlasts a statement proves that it was no cascade.

**Fix.** In a child table without intact capture, only values that the reference or the outbox has count. The same mistake existed for parents: a stored parent without a clock can be an uncaptured INSERT that adopts an orphan, so the check before a seal no longer trusts it.

**Cost.** With a rebuilt parent, a real unsent DELETE of a child row more often withholds the site's edits until `repair`. If the child was rebuilt too and the file is replaced before the repair, that DELETE is removed and reported.

**Tests.** `cascade_sent_after_uncaptured_insert.py`, `drift_sends_drop_cascade.py`, `DriftHistoryPropertyTest`.
