# A snapshot removed the clocks of a site's own writes

- **Found by:** the simulator.
- **Symptom:** After a snapshot that had collected its clock, a write could lose unlisted.
- **Cause:** The row clock was the only record of its author.
- **Fix:** The load stores each such write or DELETE as `tracked`, without its value, until a later write classifies it. Putting the clock back was rejected: a collected later write of an equal value would make the site merge late edits differently from the others.
- **Cost:** One row of `_syncline_conflict` for each such write.
- **Test:** `CollectedConflictTest`, `repro/limits/snapshot_collects_own_write.py`.
