# The violation query listed valid JSONB

- **Found by** an independent, model-run test of the fixes. No release had it.
- **Symptom.** Rows with JSONB or JSON5 were listed as CHECK violations.
- **Cause.** The guard of admin7 accepted only strict JSON text.
- **Fix.** On a SQLite that reads them, blobs and bracketed text pass the guard. A malformed one of those makes the stored query
  fail there; `syncline violations` lists it.
- **Cost.** None known.
- **Tests.** `repro/clients/violation_query_lists_valid_json.py`.
