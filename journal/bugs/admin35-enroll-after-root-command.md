# A command after one by root takes headquarters for a copy (open)

- **Found by** a CI run.
- **Symptom.** `enroll` failed once with "hq is a copy of headquarters".
- **Cause.** By reading: giving the marker file to its owner changes its change time, which starts a new `Incarnation`. The server records that one only at its next poll, up to a second later.
- **Fix.** None was tried.
- **Cost.** None.
- **Tests.** `repro/operations/root_backup_blocks_joins.py` fails if it meets this race.
