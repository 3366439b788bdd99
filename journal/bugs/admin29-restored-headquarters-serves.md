# A restored headquarters served a revoked laptop

- **Found by** an independent, model-run test of the operator's tools.
- **Symptom.** Headquarters, restored into a new directory while its depots were down, accepted edits of a laptop revoked since
  its backup.
- **Cause.** Only other depots recorded that they may lack revocations.
- **Fix.** Headquarters records it too, and serves no device until it has exchanged records with a current depot, or with every
  unrevoked depot that has announced an address. One whose backup knows no depot has nobody to ask, and serves.
- **Cost.** It is unavailable to devices until then. Lost depots must be revoked.
- **Tests.** `repro/depots/restored_headquarters_serves_revoked_site.py`.
