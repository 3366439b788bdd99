# jdbc43: a local rename caused drift in a table with mixed quotes

- **Found by:** an independent, model-run test of the driver's fixes.
- **Symptom:** Merges stopped if a table had over ten double-quoted strings, one of them also single-quoted.
- **Cause:** Above ten strings, `DoubleQuotedStrings` assumed that equal strings had equal quotes.
- **Fix:** Each string first takes the quotes of its occurrence in a migration with the longest matching context. The stored checksum verifies the result.
- **Cost:** None without a checksum mismatch.
- **Tests:** `EmbeddingTest.ignoresQuotesThatLocalRenameRewrites`; `repro/clients/local_rename_with_mixed_quotes.py`.
