# Export converts running site

Found by an independent, model-run test of the operator's tools. `export` converted `data.db` beneath a running server of the
previous release.

**Cause.** It opened the replica without the site.

**Fix.** `Site.openReplicaOnly` checks for such a process before a conversion.

**Tests.** `repro/operations/export_converts_running_site.py`.
