# An edit was credited with what its site received later

- **Found by:** an independent, model-run test of the conflict list.
- **Symptom:** A save during a snapshot download replaced unseen values, and their authors listed nothing.
- **Cause:** The seal stated the horizon at the seal, from which other sites inferred what the edit had seen.
- **Fix:** `Completeness` stores up to when the site has every write, with the outbox sequence of each advance. An edit states that time if it is earlier than its horizon implies.
- **Cost:** One or two more bytes in the replaced times of such edits (computed from the encoding).
- **Test:** `CollectedConflictTest`, `repro/history/save_during_snapshot_unlisted.py`.
