# Sealing a transaction with very long keys exhausted the heap

- **Found by** a search for the mistake of mem19.
- **Symptom.** A laptop's `sync` ran out of memory if one transaction's keys totaled about the heap's size.
- **Cause.** `ReplacedTimeAnnotator` retained 500,000 rows and `EncodedEdits` buffered 20,000 edits, whatever the size of their keys.
- **Fix.** They also stop at 64 MiB of row clocks and 4 MiB of keys. `Sealer.canResolveOnHeap` is unchanged, because `ChangeWriter` already aborts by bytes.
- **Cost.** Beyond 64 MiB, a repeated edit of a row in one seal counts as folded, as it does beyond 500,000 rows. [mem26](mem26-huge-keys-in-root-block.md) stays open.
- **Tests.** `repro/limits/long_keys_exhaust_heap_in_seal.py`.
