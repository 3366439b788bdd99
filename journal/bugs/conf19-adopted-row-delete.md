# A REPLACE of an adopted row counted as a new row

- **Found by:** an independent, model-run test of the conflict list.
- **Symptom:** An offline REPLACE revived a row unlisted if the deleting site had replaced it before.
- **Cause:** A REPLACE of a row without a clock looks like an INSERT, and the rule guessed from the deleted row's time which it was.
- **Fix:** Every INSERT that has not seen the DELETE lists it.
- **Cost:** A DELETE is also listed if another site inserts an unrelated row with that key.
- **Test:** `repro/history/adopted_row_delete_unlisted.py`.
