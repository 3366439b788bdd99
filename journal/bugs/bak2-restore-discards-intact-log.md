# A restore discarded a depot's intact log

- **Found by** an independent, model-run test of backup and restore.
- **Symptom.** The only depot's `data.db` was corrupt. After `restore`, no site got an acknowledged edit of a stolen laptop, and nothing warned.
- **Cause.** The restore replaced `log.db` with the backup's. `export` and `recover` can take such edits only from a readable `data.db`.
- **Fix.** A depot whose `data.db` is corrupt or missing keeps its log, as the replacement of a corrupt file does, and merges it when it starts.
  If the log is damaged, does not continue the backup, or can depend on a later publication, `restore` and `status` name the loss.
- **Superseded.** [Every restore over a depot](fre2-restore-discards-unmerged-log.md) now imports its log.
- **Cost.** A restore over a depot checks the integrity of the replaced `data.db`; not measured.
- **Test.** `restore/restore_discards_edits_of_intact_log.py`.
