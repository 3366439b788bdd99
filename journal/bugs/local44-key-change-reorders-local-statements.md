# A key change reordered local statements and triggers

- **Found by** `GeneratedRebuildTest`.
- **Symptom.** A local total was wrong if a file with a key change also edited the table, or read it for a local table.
- **Cause.** Sites fill the new table in one merge. A local statement before that merge read it empty, and a trigger that the file
  removed never fired.
- **Fix.** `ResidualMergeOrder` places the merge before every statement that reads the table, or refuses the file.
  `TransformTriggers` refuses a file that fires such a trigger and removes it.
- **Cost.** Those files must be split.
- **Tests.** `GeneratedRebuildTest`, whose generator no longer omits these files.
