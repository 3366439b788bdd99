# Evidence that restored and emptied sites lacked

## Problem

[The first work on copies](copies-of-a-site.md) left three bugs. In each, the deciding evidence existed and was discarded or not asked for.

## A hidden unsent write (conf61)

Without its exemption, `RestoredSiteFuzzTest` failed in 4 of 300 seeds. The restore was incidental: any merge can hide an unsent write, and the seal then
folded it into the site's next edit of that row. One test of `ConflictTest` expected that omission.

The seal now ends its chunk before such an edit, so the write is sent and the ordinary rules classify it. That fixed three of the four seeds. A wrong guess about the fourth was
that the later edit named the write as replaced. In fact a batch has one list of folded timestamps for all its chunks, and the write was in it.

## The conflicts of an emptied site (conf12)

| Option | Result |
|---|---|
| Pull the log instead of a snapshot | Not built: 35 days of the fleet's edits for a few rows |
| The depot classifies | Not built: a second set of rules beside `ConflictRules`, which reads the site's own records |
| The depot sends the logged changes of the affected rows, and the site classifies them together | In 26 of 154 generated histories the list differed from that of a site that kept its file. Those read differed in a kind, or lacked a lost DELETE |
| The same, one change at a time in the log's order | Chosen. In 102 histories, 7 differed, each only in whether a value was `undetermined`, in both directions. That comparison covers values, not the entries of INSERTs and DELETEs |

The search reads the log twice for each 16 MiB of results, on its own worker. It was not measured on a large log.

A regained write was also omitted if its batch could be a forgotten duplicate. That guess is deleted, and the write is listed as `undetermined`.

## A forgotten predecessor (sync14)

The options other than the last were reasoned, not built.

| Option | Result |
|---|---|
| Never forget a segment | Exact, but an application that starts sync for each save adds about 120 MB a week to every replica of 4,000 laptops |
| Hold every doubtful batch until the completeness time passes | Exact, but one stopped depot holds every laptop that was restored from an old backup |
| Name the predecessor's receipt, and push batches without one again in each new stream | A failover would repeat a busy watcher's whole day |
| A log entry with the receipt at the time of the push | Exact without waiting, but a new kind of entry for every reader of the log |
| Name the receipt if there is one, and otherwise hold | Chosen. About 10 bytes per process, and the wait is rare |

Headers of release 0.3.0 have neither a segment nor a receipt, and first kept the old rule, because holding them delays a restored laptop of a mixed fleet
by ten minutes or until a stopped depot returns. That traded a right answer for time, so they are now held too. The delay needs a predecessor that is over 64 batches old;
40 simulator seeds with the previous release and 70 without passed.
