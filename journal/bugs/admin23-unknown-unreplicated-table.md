# A misspelled `--unreplicated` was ignored

- **Found by** an independent, model-run test of the operator's tools.
- **Symptom.** The table reached every laptop.
- **Cause.** Nothing checked that the value named a table.
- **Fix.** `init` and `migrate` refuse such a value before anything changes.
- **Cost.** None known.
- **Tests.** `repro/operations/unknown_unreplicated_table_ignored.py`, `RunbookTest`.
