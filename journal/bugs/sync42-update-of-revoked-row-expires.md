# An update of a revoked depot's row left the quarantine after 30 days

- **Found by** an independent, model-run test of the conflict fixes.
- **Symptom.** The update was in no table and no list, although `--release` could still apply its row.
- **Cause.** It was listed, and its row clock kept, only while its conflict existed.
- **Fix.** Before conflicts expire, it is linked to the `revoked_depot` batch that inserts its row. It stays while that batch does.
- **Cost.** None measured.
- **Tests.** `repro/history/update_of_revoked_row_expires.py`.
