# A rebuild listed a laptop's visible writes as lost (list9)

- **Found by** an independent, model-run pilot of an application.
- **Symptom.** After its depot was replaced, a laptop listed its writes of a converted column as `overwritten` by itself, with the value NULL.
- **Cause.** The first snapshot had erased the hidden column. In the second, `findTieLoser` read the missing value as NULL, and took it for another copy's write of the same timestamp.
- **Fix.** A cell of a dropped column that has no value takes part in no tie.
- **Cost.** None.
- **Tests.** `conflicts/replaced_depot_lists_own_writes_as_lost.py`.
