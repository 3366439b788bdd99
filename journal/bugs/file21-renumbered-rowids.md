# Renumbered rowids

Found by an independent, model-run test of the operator's tools. The replacement of a corrupt file renumbered rowids, so a local
index returned wrong rows.

**Cause.** Only named columns were copied.

**Fix.** Rowids of local and replicated tables, local AUTOINCREMENT counters and `application_id` are copied.

**Tests.** `repro/operations/corrupt_file_renumbers_local_rows.py`, `SalvageFuzzTest`.
