# The admin page was healthy while a depot merged nothing

- **Found by** an independent, model-run test of the admin page in a browser.
- **Symptom.** A client's open write transaction stopped merges for minutes, and nothing reported it.
- **Cause.** Nothing measured merge progress, and the status was read on the blocked worker.
- **Fix.** A merge step of over two minutes is a problem. The depot publishes it with its last known status.
- **Cost.** A migration of over two minutes shows as a problem while it runs.
- **Tests.** `repro/admin/healthy_while_merges_are_blocked.py`.
