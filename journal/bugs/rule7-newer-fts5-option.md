# A newer FTS5 option stopped SQLite 3.40 clients from saving

- **Found by:** an independent, model-run test of schemas.
- **Symptom:** with `contentless_delete=1`, each INSERT that fired the trigger failed.
- **Cause:** no rule read a virtual table's arguments.
- **Fix:** `VirtualTableRules` allows 3.40's modules and FTS5 options, and refuses `secure-delete`.
- **Cost:** migrations with newer options are refused.
- **Tests:** `MigrationRefusalTest`, `repro/schema/newer_full_text_option_blocks_saves.py`.
