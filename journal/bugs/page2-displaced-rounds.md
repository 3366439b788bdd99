# A past period's sync times changed without a note

**Found by.** An independent, model-run test of the admin page in a browser.

**Symptom.** The slowest laptop, median and p99 of a period changed after later rounds.

**Cause.** A history keeps the slowest round of each hour and day, which can lie outside the period.

**Fix.** The retained rounds bound the duration of every omitted one. The page calls a period incomplete if that bound exceeds a
device's slowest round in it. Marking every history that has omitted a round was rejected: it would mark nearly every period.

**Tests.** `tests/system/admin_page/past_period_loses_slowest_round.py`. It now checks the count in both directions, because the
field's name alone would have satisfied it. `RoundRecordsTest` checks the bound on 2,000 generated histories.
