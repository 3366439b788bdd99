# A transform that failed on a key was not listed

- **Found by** an independent, model-run test of migrations.
- **Symptom.** A late INSERT got the default on every site, and no site listed it.
- **Cause.** Only cells were recorded, and a key is no cell.
- **Fix.** The INSERT is listed.
- **Cost.** None known.
- **Tests.** `LateEditListingTest`, `repro/schema/failed_key_transform_not_listed.py`.
