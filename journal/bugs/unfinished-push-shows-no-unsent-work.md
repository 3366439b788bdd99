# The admin page missed an unfinished push, a pinned laptop and rows on later pages

Model-run trials of the admin page found each.

| Symptom | Cause | Fix |
|---|---|---|
| A watcher that was cut off during a push, or whose depot stopped, showed "Unsent 0" | Its report is queued behind the push, and the depot recorded only a connection that ended before its first report | `UnfinishedPushMarker` spreads an entry of duration 0 in the round history once a push outlasts a heartbeat. The next report supersedes it |
| A pinned laptop held 1,181 edits while every health check passed | Only pinned depots had a check | The check `pinned_devices` |
| Page 2 of a filter kept laptops that no longer matched, and the sync times repeated or omitted some | The former froze its rows, and the latter nothing | `RowOrders` keeps only the positions, for both tables |

A report of the device before each push was rejected: every push would cost a status record on all depots, and laptops on 0.5.0 would send none.
The marker costs one record for each push that outlasts a heartbeat; not measured in a storm. A depot that dies within a push's first second still records nothing.

**Tests.** `admin_page/later_push_shows_no_unsent_work.py`, `admin_page/pinned_laptop_holds_edits_unnoticed.py`, `RowOrdersTest`.
