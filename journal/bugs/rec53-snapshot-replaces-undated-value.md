# A snapshot replaced the last intact copy of a value

- **Found by** an independent, model-run test of damaged files. Reading the cause showed that a new subscription has the same effect.
- **Symptom.** A flipped bit in a depot's file reached a laptop with a snapshot, and no site kept or listed the intact value.
- **Cause.** `SnapshotCrossCheck` ignored undated differences if the snapshot replaces all rows, because an edit with a collected timestamp explains them. Outside a rebuild it then compared nothing, not even equal timestamps.
  A further partition also causes a replacement, although it explains no difference in the others.
- **Fix.** Each load compares. Undated values are exempt only if one side has collected the timestamps of edits that the other lacks, in a partition that both hold.
- **Still open.** Those undated values. An attempt held each that is one bit away from the snapshot's, and made the script pass. It was undone: every collected edit from 0 to 1 looks the same,
  so a laptop that had only been offline for weeks would list such edits as damage, warn until its user decides, and offer to revert them. Only a stored checksum tells the two apart.
- **Cost.** Such a load scans both files, as other loads do; not measured.
- **Tests.** `partitions/added_partition_replaces_intact_value.py`. `corruption/collected_snapshot_replaces_intact_value.py` is an expected failure; its check could not match a held value, because `str` escaped its quotes.
