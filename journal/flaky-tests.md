# Tests that fail only sometimes

A model-run search before 0.5.0 read the scripts for sleeps and timed assertions, and ran them on a 32-core machine with a load of 50 to 100.

| Race | Change |
|---|---|
| A `sync` [before the depots have connected](bugs/sync-races-depot-link.md) | It is repeated |
| A sleep of 2 to 5 s for a link, a merge, a listener or a released lock | A wait for that condition, before the same assertion |
| A save with a busy timeout beside a large merge or rewrite | The same limit applies to the smaller of the wait and the CPU time that `sync` used during it |
| A [busy site started no write pause](bugs/busy-site-never-pauses.md) | Fixed in the product |
| A script stopped or backed up headquarters before a new depot had its first link or its vote | `add_depot` waits for the depot's report, and `wait_for_voter` for the vote |
| `four_absent_voters_block_migration.py` must fail, and assumed which depots vote | It reads the voters |

## Delayed links

Load alone failed no script. A temporary build therefore delayed each connection between depots by 8 s. Four of about 45 scripts failed on it:

| Script | Cause |
|---|---|
| `rebuild_removes_collected_edit_unlisted.py`, `late_invoice_is_invalid_until_corrected.py` | Headquarters stopped before the other two depots knew each other, so they stayed isolated |
| `rebuild_removes_dropped_value_unlisted.py` | The second depot was no voter yet |
| `restored_headquarters_serves_revoked_site.py` | The backup named no other depot, so the restored headquarters rightly served at once |

**Wrong guess.** That a depot which has a later migration also knows the depots that started earlier. A depot announces its address only over its first link.
Waits in single scripts came first, and missed two of the four.
