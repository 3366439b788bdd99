# Driver converts running site

Found by an independent, model-run test of the operator's tools. The driver converted `data.db` beneath the previous release's
`sync --watch`.

**Cause.** It opened the replica without the site.

**Fix.** It makes [the same check as `export`](file27-export-converts-running-site.md).

**Tests.** `repro/operations/driver_converts_running_site.py`.
