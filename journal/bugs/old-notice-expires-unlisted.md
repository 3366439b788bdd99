# An author that returns after 30 days never lists its discarded write

- **Found by** an independent, model-run test of five weeks of an ordinary application.
- **Symptom.** A laptop pushes a late edit that a corrected file discards, and returns 32 days later. That sync removes the value and lists nothing.
- **Cause.** The entry had the time at which headquarters listed it, so the sync that stored it also purged it.
- **Fix.** An entry from a notice gets the site's time. From a snapshot it does so only if it follows the site's completeness time, because a purged entry would otherwise return with every snapshot.
- **Cost.** None.
- **Test.** `corrections/old_notice_expires_before_author_lists_it.py`, for the log. No test covers the snapshot.
