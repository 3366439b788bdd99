# The replay of an export overwrote later values

**Found by** a model-run review of the admitted limits.

**Symptom.** A revoked laptop's earlier price replaced a later one, and nothing was listed.

**Cause.** The script's statements were new edits, without their times.

**Fix.** `syncline sql` compares each edit's time with the row's timestamps. A first version [dropped later edits](replay-on-second-site-drops-later-edit.md), because it took another
site's replay for a later write, and was undone. A replayed edit now has a reserved counter in its timestamp. See [replaying exports](../export-replay.md).

**Cost.** `syncline sql` reads each row's timestamps, creates `local_replayed_write`, and adds one outbox record to each edit.

**Tests.** `ExportReplayTest`, which compares generated replays with a merge; `export_overwrites_newer_value.py`.
