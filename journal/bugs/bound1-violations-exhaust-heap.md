# Very many violations exhausted the heap (bound1)

- **Found by** an independent, model-run stress test.
- **Symptom.** `sync` and `review` ran out of memory when 2 million rows had lost their parent.
- **Cause.** `ViolationReview` kept every violation and every acknowledgement in a list, although the warning needs a count and `review` one page.
  On a depot the list ended at 64 MiB of values, so `entry_count` could be too low and `--acknowledge` incomplete.
- **Fix.** Violations are streamed. Acknowledgements are looked up one at a time, and read and written in pages.
- **Cost.** `review --acknowledge` commits every 20,000 violations, so a crash can leave a part of them acknowledged. Speed was not measured.
- **Tests.** `memory/violations_exhaust_heap.py`, `ViolationReviewTest.countsAcknowledgesAndResolvesSeveralPages`.
