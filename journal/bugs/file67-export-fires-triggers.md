# file67: an export fired triggers that its author did not

- **Found by:** an independent, model-run test of `export`.
- **Symptom:** The script of a key change deleted dependent rows.
- **Cause:** It repeats a key change as DELETE and INSERT, and triggers ran for those.
- **Fix:** The edits include all effects of migrations' triggers, so a pragma in the script makes `syncline sql` parse the schema without them for that transaction. Capture and local triggers run. Other clients still fire them, and the script's header says so.
- **Tests:** `LostWorkTest`; `repro/operations/export_fires_delete_trigger.py`.
