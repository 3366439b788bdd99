# An unsealed INSERT removed a conflict

- **Found by:** an independent, model-run test of the conflict list.
- **Symptom:** A listed write vanished from the list when its author inserted the row again during a pull.
- **Cause:** The entry was removed because the row clock showed the write again, although the unsealed INSERT hid it from the table.
- **Fix:** An entry stays while an unsealed edit hides its write.
- **Cost:** None measured.
- **Test:** `repro/history/reinsert_removes_conflict.py`.
