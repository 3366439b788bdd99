# Scale curves from production nodes

## Problem

The target is 1,000 depots and 40,000 devices: each range should enter a depot about once, with small control
traffic and vectors. Bounded gossip also had to be compared with a full mesh.

## Options

| Option | For | Against |
|---|---|---|
| A model of the gossip logic over in-memory logs | Reaches the full size | Measures the model. Status records, heartbeats and handshakes would be assumed |
| Production nodes on real files, in the simulator | Every byte is the product's | 1.5 to 2.5 ms per batch and depot in one thread |

The second was built. The figures are in `docs/testing-simulator.md`.

## What had to change to reach 1,000 depots

- Joining is quadratic: each of 1,000 depots would verify 2,000 signatures. The records are verified once
  and `control.db` is copied.
- The first attempt ran out of file descriptors at a limit of 20,000. A depot held 23, twelve of them for its
  connections to the log. The number of log readers became a setting.
- Each depot's WAL files grow to several megabytes, so the first version truncated them once per virtual second.

## Both dimensions together

1,000 depots and 40,000 devices are 40 million deliveries. At 1.6 ms each that was a day, and the profile was flat:
a third in merge steps, a quarter in log commits, a tenth in signatures. Work took no virtual time, so every batch
got its own transactions, which a loaded depot would have grouped.

| Change | Effect |
|---|---|
| Storage tasks run at fixed periods, and the hosts in parallel (`WorkerPool`) | With groups of 10, about 0.5 ms of CPU per delivery at 200 depots, the devices included |
| A depot's 40 devices arrive together | Their batches share a range and a signature check. This understates range and announcement bytes, so the runs with single arrivals stay in the docs |
| A status record is looked up before it is written (a product change) | `mergeRecord` fell from 11% of the profile to 4% |
| One `control.db` for all sites | 41,000 enrolments take 30 MB per site, 30 GB in all |
| A heartbeat of 15 s | Each heartbeat measures every stream and lists every peer |

The first full run ended after 68 minutes at device 34,850, out of file descriptors. A depot opens two more when its
first device arrives, and SQLite keeps the descriptors with which the run truncated WAL files. The truncation is gone,
and the number of running devices is bounded. The second run took 60 minutes: every entry crossed into every depot
once, with 142 bytes per batch and depot, of which 130 are status records. Those grow slowly with the fleet (110 at
100 depots), probably because the depots' own periodic status is counted with them.

No product cost grew with the devices beyond one enrolment and one status record each. Several grow with the depots
and were left, since a real depot pays them once and not a thousand times: each merge step reads both vectors, opening a site
parses two records per depot, and every depot's own status reaches every other once in five minutes (about 100 bytes
each, which the idle figure's ten seconds do not include).

## Result

Both topologies deliver each entry exactly once, because a depot fetches a stream from one neighbour at a
time. The guess that a mesh would duplicate ranges was wrong. What a mesh multiplies is control traffic: at
100 depots, 3,291 bytes per batch against 198 with gossip, for a batch of 181 bytes. Gossip stays at about
200 bytes up to 1,000 depots and converges within a second, so it is the default; up to seven depots form a
mesh anyway.

Status records are the larger part of the control traffic. They are flooded, so each reaches a depot from
about five neighbours. For a real batch of 20,000 edits that is negligible. Announcing them instead of
flooding would help only fleets whose devices sync single edits all day.

No run had faults. A source that stalls makes a depot fetch from another, and then entries can cross twice.
