# REPLACE on a UNIQUE column fired TEMP DELETE triggers

- **Found by** an independent, model-run test of the clients and the operator's manual.
- **Symptom.** The writes of such a trigger replicated, although SQLite would not fire it.
- **Cause.** TEMP triggers fire before the generated trigger that suppresses the others.
- **Fix.** The driver and `sql` add the condition that other BEFORE DELETE triggers get. Open: nothing can change a plain client's
  TEMP trigger, and a trigger that a client creates gets its condition at the next sync.
- **Cost.** Each REPLACE of a duplicate sets the marker, also in a table without triggers; not measured.
- **Tests.** `StatementTest`, `repro/clients/replace_fires_temp_delete_trigger.py`. The open part:
  `repro/clients/replace_fires_plain_temp_trigger.py`.
