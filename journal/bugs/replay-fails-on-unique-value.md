# A later UNIQUE value failed a whole script

**Found by** an independent, model-run test of the replay of exports.

**Symptom.** A script whose key change or REPLACE took a value that another row had got since recovered no edit.

**Cause.** SQL cannot store a duplicate, and omitting only the INSERT of a key change would have deleted the row.

**Fix.** The replay stores and exempts duplicates as a merge does. The code for omitted statements and for restoring temporary values is gone.

**Cost.** The rows are listed violations. The statements of an export need their transaction.

**Tests.** `ExportReplayTest.matchesMergeOfTheSameEdits`, whose sites now write UNIQUE values (200 seeds ran once); `replay_collides_with_later_unique_value.py`.
