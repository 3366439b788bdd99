# Dropping a local table failed beside a view

- **Found by** an independent, model-run test of the fixes. No release had it.
- **Symptom.** DROP TABLE failed with "no such table".
- **Cause.** The check of jdbc44 also examined local views with triggers.
- **Fix.** It examines only replicated tables.
- **Cost.** None known.
- **Tests.** `repro/clients/local_drop_refused_for_view.py`.
