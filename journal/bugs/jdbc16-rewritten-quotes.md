# jdbc16: renaming a local column caused drift

- **Found by:** an independent, model-run test of the clients.
- **Symptom:** Merges stopped on a schema with `state = "open"`.
- **Cause:** RENAME COLUMN and DROP COLUMN rewrite double-quoted strings in every definition, which changed their checksums.
- **Fix:** On a mismatch, `DoubleQuotedStrings` inverts the rewrite for the strings that a migration has double-quoted. It works for any client, and on stored baselines.
- **Cost:** A site with drift tokenizes its migrations at each inspection.
- **Tests:** `EmbeddingTest.ignoresQuotesThatLocalRenameRewrites`; `repro/clients/local_rename_causes_drift.py`.
