# A joined site showed another's last sync

- **Found by** an independent, model-run test of the operator's tools.
- **Symptom.** A site that joined from a device's snapshot file showed that device's `last_sync`.
- **Cause.** Snapshots kept both metadata rows.
- **Fix.** Snapshots omit them.
- **Cost.** None known.
- **Tests.** `repro/operations/joined_site_inherits_last_sync.py`.
