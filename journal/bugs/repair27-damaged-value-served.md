# A depot serves a damaged value until it is compared (partly open)

**Found by** a model-run review of the content comparison.

**Symptom.** A depot whose file was damaged while it was stopped gave the value to a new laptop.

**Cause.** After an orderly stop, a depot continued its four-day pass.

**Fix.** A depot starts a full pass whenever it starts. It still serves meanwhile, and later damage waits for the pass: rows have no
checksum, because plain SQLite clients cannot maintain one.

**Cost.** Each start reads the whole file on the depot and on one peer.

**Tests.** `repro/limits/restarted_depot_serves_damaged_value.py`, `ContentComparisonTest`. `repro/limits/running_depot_serves_damaged_value.py` is expected to fail.
