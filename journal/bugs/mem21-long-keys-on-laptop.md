# A laptop ran out of memory after inserting many long keys

- **Found by** an independent, model-run test of memory use.
- **Symptom.** Every `sync` failed after one transaction had inserted 200,000 rows with 1,000-byte keys.
- **Cause.** That of [mem19](mem19-long-keys.md). The script fails on the commit before that fix.
- **Fix.** That of mem19. [mem22](mem22-long-keys-in-seal.md) covers larger transactions.
- **Cost.** None further.
- **Tests.** `repro/limits/long_keys_exhaust_laptop_heap.py`.
