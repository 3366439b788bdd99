# A restore of a newer backup forgot that backup's withdrawn ballots

- **Found by** an independent, model-run test of [the fix of mig60](mig60-restore-forgets-withdrawal.md), which caused it.
- **Symptom.** A standby was refreshed by restores of headquarters' backups. After the failover, `migrate` published an abandoned file that dropped a column.
- **Cause.** The restore overwrote the backup's withdrawn ballots with the directory's, also if those were older.
- **Fix.** The ballots of the greater chain position stay, because the lower one is decided. Those of equal positions are united.
- **Cost.** None.
- **Test.** `BackupTest.keepsWithdrawnBallotsOfBothFiles`. The tester's script passes too. It is not in the suite, because it needs two kills that depend on the voter's thread scheduling.
