# `history` calls a restored or a held write `deleted`

- **Found by** an independent, model-run check of a record of requests against the promises.
- **Symptom.** A late write whose correction has returned its row shows on every site, but `history` and `conflicts --site` call it `deleted`. So they do a held INSERT of a key that was deleted earlier.
- **Cause.** `WriteHistory` compared only the times of the write and of the row's last DELETE.
- **Fix.** A DELETE does not count if a correction has undone it, or if it precedes a write that is not applied. A correction with the write's value stands for that write.
- **Cost.** None.
- **Tests.** `corrections/history_lists_revived_write_as_deleted.py`, `conflicts/history_lists_held_insert_as_deleted.py`.
