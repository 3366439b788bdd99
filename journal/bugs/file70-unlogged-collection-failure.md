# file70: a depot did not log a failed collection

- **Found by:** an independent, model-run code review.
- **Symptom:** Old row clocks would stay without a message.
- **Cause:** Nothing read the result of the future.
- **Fix:** The first of consecutive failures is logged.
- **Test:** `CollectionFailureTest`.
