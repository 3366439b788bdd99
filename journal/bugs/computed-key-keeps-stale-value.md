# A counter in a key column missed late rows

**Found by** an independent, model-run test of the correction fixes, before their release.

**Symptom.** `INSERT INTO next_invoice SELECT max(number) + 1 FROM invoice` kept its number after a late invoice.

**Cause.** Any arithmetic made a key a surrogate, which stays with its row.

**Fix.** The key of a single row that reads only other tables is a value, and stays only if something refers to it.

**Cost.** None known.

**Tests.** `corrections/computed_key_keeps_stale_value.py`, `PublishedKeyTest`.
