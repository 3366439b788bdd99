# `init --check` did not say that a local table stays at headquarters (local50)

**Found by** an independent, model-run test of the clients.

**Symptom.** Joined laptops lacked an adopted `local_*` table.

**Cause.** Local objects belong to one site, and adoption skipped them silently.

**Fix.** `init` and `init --check` name each such table, and the way to publish it.

**Tests.** `adopted_search_table_is_absent.py`.
