# An export right after a restore violated a UNIQUE constraint

- **Found by** an independent, model-run test of the fixes to restores.
- **Symptom.** The script failed and applied nothing.
- **Cause.** The fix of [file74](file74-immediate-export-omitted-edits.md) put another site's later value into an INSERT, before the edit that frees it.
- **Fix.** In a UNIQUE column the INSERT keeps its value, and does not overwrite an existing row's. The later value follows as an UPDATE, in timestamp order.
- **Cost.** The script lacks other sites' edits of older rows and their intermediate values. If it needs one to free a value, it fails until the restored site has received that edit.
- **Tests.** `repro/operations/immediate_export_breaks_unique.py`.
