# A transformed late value failed in an existing index

- **Found by:** an independent, model-run test of migrations.
- **Symptom:** `SET doc = legacy_doc` copied `''` under an index on `json_extract(doc, ...)`. The laptop could not migrate, and other sites held its edits.
- **Cause:** only new indexes were checked against older rows.
- **Fix:** a new transform also evaluates the indexes and generated columns of its result, so the edit is listed and the default shows. For published migrations and failing defaults, transforms and merges mask an index that fails on their result, and a snapshot load copies the masks. The value is kept, `status` names the index, and `repair` unmasks it.
- **Cost:** a transform in SQL, or a failing batch, builds each fallible index of its table twice; not measured. Masks do not cover generated columns and UNIQUE indexes (mig27).
- **Tests:** `MaskedIndexTest`, `repro/schema/transform_result_breaks_index.py`.
