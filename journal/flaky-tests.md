# Tests that fail only sometimes

A model-run search before 0.5.0 read the scripts for sleeps and timed assertions, and ran them on a 32-core machine with a load of 50 to 100.

| Race | Change |
|---|---|
| A `sync` [before the depots have connected](bugs/sync-races-depot-link.md) | It is repeated |
| A sleep of 2 to 5 s for a link, a merge, a listener or a released lock | A wait for that condition, before the same assertion |
| A save with a busy timeout beside a large merge or rewrite | The same limit applies to the smaller of the wait and the CPU time that `sync` used during it |
| A [busy site started no write pause](bugs/busy-site-never-pauses.md) | Fixed in the product |
