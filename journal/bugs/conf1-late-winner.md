# A write was forgotten before its winner arrived

- **Found by:** an independent, model-run test of the conflict list.
- **Symptom:** A write that lost to a three-week-old edit was not listed if a third site had replaced the value since.
- **Cause:** The third write arrived first. Its author had received the lost write, so the site forgot it, although an earlier successor could still arrive.
- **Fix:** The write stays in `_syncline_conflict` with the kind `tracked`, which no view shows. The earliest successor decides, whenever it arrives.
- **Cost:** Each own value that is replaced after its clock was collected is stored for 30 days.
- **Test:** `CollectedConflictTest`, `repro/history/late_winner_unlisted.py`.
