# The replay of an export overwrote later values

**Found by** a model-run review of the admitted limits.

**Symptom.** A revoked laptop's earlier price replaced a later one, and nothing was listed.

**Cause.** The script's statements were new edits, without their times.

**Fix.** Partial: the site's own later writes stay. Another site's is replaced and printed, so the script still fails. Keeping it
[dropped later edits](replay-on-second-site-drops-later-edit.md), and was undone. See [replaying exports](../export-replay.md).

**Cost.** `syncline sql` reads each row's timestamps, and creates `local_replayed_write`.

**Tests.** `ExportReplayTest`, which compares generated replays with a merge; `export_overwrites_newer_value.py`.
