# A held row cannot be restored after a key change

- **Found by** an independent, model-run test of the repair fixes.
- **Symptom.** `compare --keep site` only repeats the warning of [repair48](repair48-key-change-hid-held-row.md).
- **Cause.** Only headquarters evaluates the new key, and it lacked the row.
- **Fix.** None. The attempt was to map the row through the migration's copied columns, as `KeyChangeReplay` does. The stored migration of the script maps only `quantity`, and has no trace of `upper(id)`, so a site cannot compute the key. That needs a new migration format.
- **Cost.** The user writes the row from `syncline_differences`.
- **Tests.** `repro/limits/key_change_blocks_held_row.py`, as an expected failure.
