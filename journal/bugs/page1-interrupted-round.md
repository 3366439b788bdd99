# An interrupted round left no record (page1, admin39)

**Found by.** An independent, model-run test of the admin page in a browser.

**Symptom.** A laptop whose push was killed was not under "May have unsent work", and its round had no sync time.

**Cause.** A depot recorded only the reports with which rounds end.

**Fix.** A connection that ends before any report adds an interrupted round to the site's history. The filter matches a device
with one after its last report. A device also reconnects within a round, for a snapshot or another depot, so the page omits an
interrupted round that lies inside a complete one. It needs feature level 5, because 0.4.0 would drop the mark. A device that is
refused for its clock starts no round; the clock refusals list it.

**Tests.** `tests/system/admin_page/interrupted_push_shows_no_unsent_work.py`.
`tests/system/admin_page/interrupted_round_has_no_sync_time.py`. `RoundRecordsTest`.

**Cost.** One more gossiped record for each interrupted connection; not measured.
