# STORED columns differed on values that declared types do not show

- **Found by:** an independent, model-run test of the schema rules.
- **Symptom:** a SQLite 3.40 author and the other sites stored different generated values.
- **Cause:** each site kept the result of the SQLite that wrote the row.
- **Fix:** a seal recomputes the STORED columns of its rows with the bundled SQLite, and updates those that differ.
- **Failed attempt:** requiring the `json_valid` guard in new tables too passes `json5_blocks_old_client.py`, but only by refusing every plain `AS (body ->> 'meter')`, which the manual allows. Discarded. No Syncline code runs in a plain client's SELECT, so only a refusal of the schema or the value can change its result. On JSON5 the client gets an error; a result that merely differs is not reported.
- **Cost:** one lookup for each sealed row of such a table; not measured. VIRTUAL columns, index entries, JSON5 and an UPDATE that changes no value remain: the client's own SQLite evaluates them.
- **Tests:** `repro/schema/undeclared_real_to_text_diverges.py`, `repro/schema/undeclared_text_arithmetic_diverges.py`, `repro/schema/json_escape_diverges.py`.
