# `compare` failed while the depot was merging

- **Found by** a CI run, in which `repro/review/large_row_stops_depot.py` got exit code 1 from `compare`. The run did not record the message, and 28 reruns under CPU and disk load passed, so this cause is inferred; a forced delay shows the same exit code.
- **Symptom.** `compare` pushed edits and then failed with "the depot lacks edits that this site has".
- **Cause.** A depot confirms edits before it merges them, and the comparison retried for only 2.5 seconds.
- **Fix.** The requests of `compare` make the depot merge those entries of its log first. A test of this fix also got exit code 1 by pausing the depot for 5 seconds, so `compare` allows 15 seconds of silence, as depots do. Background comparisons are still postponed, so `sync` does not wait.
- **Cost.** One optional field in version 3 of the protocol. `compare` can wait two minutes for a depot whose file is locked.
- **Tests.** `repro/limits/compare_fails_while_depot_merges.py`.
