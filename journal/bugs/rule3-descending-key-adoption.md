# Adoption corrupted a key with DESC and a redundant UNIQUE

- **Found by:** an independent, model-run test of schemas.
- **Symptom:** lookups found 1 of 5 rows after `init --from`.
- **Cause:** both constraints share one b-tree in the order of the first. Removing the UNIQUE changed the declared order.
- **Fix:** `InPlaceRewrite` rebuilds every index whose order the rewrite changes. A WITHOUT ROWID table in another order is an obstacle.
- **Cost:** such a WITHOUT ROWID table must be rebuilt before adoption.
- **Tests:** `AdoptionTest`, `repro/schema/adoption_corrupts_descending_key.py`.
