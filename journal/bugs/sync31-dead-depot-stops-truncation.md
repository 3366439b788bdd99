# A dead depot stops log truncation

- **Found by** the project's storm rehearsals.
- **Symptom.** Logs grow beyond their retention until the dead depot is revoked.
- **Cause.** A depot truncates only what every unrevoked depot holds.
- **Fix.** None. A dead depot reads like one that is cut off, and [the protocol](../../docs/internals/protocol.md) promises that one its
  missing entries. Revoking it resumes truncation.
- **Cost.** None.
- **Tests.** `repro/limits/dead_depot_stops_log_truncation.py` fails.
