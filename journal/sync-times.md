# The fleet's sync times

The admin page could not say which laptop was slowest in the morning. It had one depot's last 1,000 rounds, in memory and without names.
A site's status had the duration of its last round, but the next round replaced it.

Only the last option was built.

| Option | Why not |
|---|---|
| Each depot stores its own rounds, and the page asks all of them | 1,000 requests for a refresh, and the rounds of a failed depot are the ones that matter |
| Each depot derives a history from the statuses that it receives | Gossip delivers only the latest status, so a depot that was down misses the morning |
| A history inside the status | A watcher sends its status on each change, and the later of two depots' records would erase the other's rounds |
| Rounds as entries of a stream | Every laptop would download them |
| One bounded site record per device, merged by union | Chosen. It needs no new table or message |

The latest rounds alone would lose the morning of a laptop that syncs every minute. So a history also keeps the slowest round of each of 12 hours and 8 days.
What this selection omits from a set, it omits from every superset. Depots therefore converge in any order, and gossip ends.
It favors slow rounds, so the page's default percentiles count each device once, with its slowest round.

The round is stored in the commit of the status that ends it, after the push is durable and the pull is merged. A write in the background
would have added an fsync. A starting depot waits for its neighbors' site records, so histories are sent after those.

One run of `bench fleet`, with 1,000 depots and generated histories of 40,000 devices, on a busy machine:

| Quantity | Result |
|---|---|
| All histories | 7.7 MB, merged into an empty log in 1.8 s |
| The first refresh of the page | 617 kB in 3.1 s |
| A refresh for every retained round | 593 kB in 3.7 s |

An earlier run without histories took 0.55 s, under another load. The page's request timeout rose from 4 s to 10 s.

Two costs remain. Each request decodes every history, and each new gossip link sends all of them once.
