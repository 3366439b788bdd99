# Syncing `replaced-N` gave a laptop conflicts with itself

- **Found by:** an independent, model-run check of recorded histories.
- **Symptom:** The only writer listed an edit that it had replaced after a restore.
- **Cause:** The restored file folded both edits into one, and the replaced file sent the first by itself.
- **Fix:** That of [restored directories](conf29-directory-restore-false-conflicts.md): a batch names the edits that it has folded.
- **Cost:** None measured.
- **Test:** `repro/history/replaced_directory_sync_lists_own_edit.py`.
