# One feature level for the fleet

## Problem

Under the [rolling upgrade](rolling-upgrade.md) of 0.3.0, a laptop of the previous release delivered its edits and pulled nothing. With 4,000 laptops
that is an outage from the first depot's upgrade to the last laptop's. Release 0.4.0 changes batches, migrations and `data.db`.

## Options

Only the last was built. The others were rejected by reading the code of 0.3.0.

| Option | Result |
|---|---|
| Keep the push-only mode | The outage stays |
| Convert batches for each peer | A depot signs its stream and other sites relay it, so nobody can rewrite a batch |
| Negotiate per connection | An author does not know who will read its batch |
| A level in the voted chain only | Raising it past a majority of old depots would need their votes for ever after. A set record needs no quorum |
| A signed set record, repeated in each later chain entry | Chosen. Release 0.3.0 ignores an unknown record of a newer peer, and the entry's level says who may be sent it |

Sites below 0.3.0 are refused, which removed the unpacked ranges, the unfragmented comparison and the filter by migration format. The push-only mode
stays, for sites that an operator leaves behind. The summary still announces version 1 as its minimum: otherwise an old site stops at its own
generic error and never reads the refusal that names the upgrade step.

A site that was enrolled and never synced blocks the automatic rise, because `join` sends no report and may have run any release.

## What the first plan missed

A snapshot is a copy of `data.db`, so the new stored format was also a new wire format, and a 0.3.0 laptop beyond the log could not have caught up.
Below level 4 a snapshot is therefore labelled version 3, and each upgrade step removes what 0.3.0 cannot run on.

## Checks

`distribution/test-upgrade.sh` passed from 0.1.0, 0.2.0 and 0.3.0. The simulator, with the classes of 0.3.0 beside these, passed 40 of 40 seeds, in which old
devices ran 336 rounds with upgraded depots.
