# Sealing a transaction with very long keys exhausts the heap

- **Found by** a search for the mistake of mem19.
- **Symptom.** A laptop's `sync` runs out of memory if one transaction's keys total about the heap's size.
- **Cause.** By reading, `ReplacedTimeAnnotator` and `Sealer.canResolveOnHeap` bound counts, not bytes.
- **Fix.** None yet. A limit of 64 MiB in the annotator alone did not help.
- **Cost.** None.
- **Tests.** `repro/limits/long_keys_exhaust_heap_in_seal.py` fails.
