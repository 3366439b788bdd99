# A watching device did not fetch a damaged log record again

**Found by.** An independent, model-run test of replication.

**Symptom.** The edit stayed missing while the connection lasted.

**Cause.** The depot did not learn that the device had discarded the record.

**Fix.** The device reconnects when a head of its log moves back.

**Cost.** None.

**Tests.** `repro/replication/rewound_log_under_watch_unreported.py`.
