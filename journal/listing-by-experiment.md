# Listing discarded late writes by experiment

**Problem.** Release 0.4.0 guessed from equal values whether a corrected file had used a late write. Independent, model-run tests found four kinds of silent loss, and the guesses filled the heap.

**Invariant.** A late value is listed if no value of the file's result depends on it, in any order of arrival.

| Option | Result |
|---|---|
| More rules about values | Each earlier rule had caused new cases. Not tried again |
| Trace reads inside SQLite | A join key that finds no row is read too. Rejected by reasoning |
| One run per write | Exact, but linear in the late writes |
| Constant-weight codes for each column, in one call | Exact in both trials. 20,000 lookups took 19 runs, and 3,000 summed and dropped lines 929. One large case took 889 s, and blocked corrections meanwhile |
| The same in chunks, after one run with unique tracer values | Chosen |

A tracer that appears in a changed cell proves its write, so a copied column needs one run per chunk of 65,536 writes. Codes decide the rest, with NULL and the previous value as further replacements.

Each chunk commits its list and a position, which is a hash of the row's key and so stays valid when the shadow replica changes. Queued edits interrupt a chunk. Each interruption divides the next chunk by four, and the seventh
attempt completes, so a steady stream of late edits cannot starve the list. Storing the decided writes instead would have needed one row per late value in `data.db`.

An aggregate of k dropped late values needs at least k runs. After 4,096 runs, the undecided writes of a chunk are listed as `possibly_missed`.

An entry is never withdrawn, so a write stays listed if a later late edit makes it effective.
