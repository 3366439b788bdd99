# `skip` missed the former site of a name

- **Found by** an independent, model-run test of the operator's tools.
- **Symptom.** `skip` reported success, and the batches stayed held.
- **Cause.** A name resolved to its newest site.
- **Fix.** `skip` selects the site whose batch is awaited, or else every site of that name. `conflicts --site` lists all of them.
- **Cost.** None known.
- **Tests.** `repro/operations/skip_reused_name.py`.
