# A sync that only pushed warned of no violation (list4)

- **Found by** a model-run reproduction of the admitted bugs.
- **Symptom.** A plain client inserted an orphan. `review` listed it, but `sync` and `status` did not warn.
- **Cause.** Only received changes started the check of the site's rows.
- **Fix.** A push does too, also in a watcher and in the driver. So a warning also ends when the site's own edit resolves it.
- **Cost.** One check of the site's rows after such a sync, and at most one a minute while watching.
- **Tests.** `conflicts/push_only_sync_omits_violation.py`.
