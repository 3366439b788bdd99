# file63: empty archive file

- **Found by:** an independent, model-run test of restore, the archive and memory use.
- **Symptom:** An archive file truncated to 0 bytes counts as intact: `backup` copies it silently, and `restore` does not install the backup's good copy.
- **Cause:** `quick_check` accepts a file of 0 bytes.
- **Fix:** `restore` replaces an empty archive file. `backup` omits it with a warning, because an interrupted migration can also leave one.
- **Cost:** None known.
- **Test:** `repro/operations/restore_keeps_empty_archive.py`.
