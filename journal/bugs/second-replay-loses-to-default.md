# A second script lost to a default

**Found by** an independent, model-run test of the replay of exports.

**Symptom.** A value was omitted for a NULL that nobody had written.

**Cause.** A replayed INSERT also stamps the columns that its author lacked.

**Fix.** `local_replayed_write` records those columns with the clock 0.

**Cost.** One entry for each such column.

**Tests.** `second_replay_loses_to_default.py`.
