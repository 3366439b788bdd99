# Time offline counted as trying to migrate without the lock

**Found by** an independent, model-run test of the write pause.

**Symptom.** After an hour without power, a short burst of saves put a rewrite of 400,000 rows under the write lock, and one save waited for up to 18 s.

**Cause.** The ten minutes of fix13 were measured from a stored wall time.

**Fix.** The site stores the accumulated duration, in which a gap counts as at most two minutes.
A reset after each gap was rejected: a writing site that syncs briefly every few minutes would never migrate.

**Cost.** Two values in `_syncline_meta` replace one, and are written every ten seconds during the delay. Six short syncs that all end without the migration still exhaust the delay.

**Test.** `WritePauseTest.offlineHourDoesNotEndDelayOfLongMigration`.
