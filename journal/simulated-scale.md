# Scale curves from production nodes

## Problem

The target is 1,000 depots and 40,000 devices: each range should enter a depot about once, with small control
traffic and vectors. Bounded gossip also had to be compared with a full mesh.

## Options

| Option | For | Against |
|---|---|---|
| A model of the gossip logic over in-memory logs | Reaches the full size | Measures the model. Status records, heartbeats and handshakes would be assumed |
| Production nodes on real files, in the simulator | Every byte is the product's | 1.5 to 2.5 ms per batch and depot in one thread |

The second was built. The figures are at the end.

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
| A depot's 40 devices arrive together | Their batches share a range and a signature check. This understates range and announcement bytes, so the runs with single arrivals are listed too |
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

## All runs

| Real | Simulated or left out |
|---|---|
| Every `DepotNode` and `DeviceNode`, with its own `data.db` and `log.db` | The network: 5 to 25 ms one way, without TLS or faults |
| Handshakes, signatures, gossip, status records, merges | Joining: sites share one verified `control.db` and start from a recent snapshot, so enrolment traffic is not measured |
| Every frame's bytes | Storage time: tasks run every 20 ms on a device and every 200 ms on a depot, and a depot merges every 10 s |

Devices arrive at up to 64 a second, `--group-size` of them at one depot together. A group's batches travel as one or
two ranges, which is what makes the full size affordable. Bytes are what one depot receives from other depots, for
each batch that any device of the fleet pushes. They vary by about 2% with `--threads`.

With `--group-size 40 --heartbeat-millis 15000`:

| Topology | Depots | Devices | Most neighbours | Crossings per entry | Range bytes per batch | Announcement bytes per batch | Status bytes per batch | Vector entries | Largest Hello, bytes |
|---|---|---|---|---|---|---|---|---|---|
| Gossip | 10 | 400 | 6 | 1.00 | 14 | 4.0 | 99 | 10 | 92 |
| Gossip | 30 | 1,200 | 6 | 1.00 | 11 | 3.2 | 108 | 30 | 276 |
| Gossip | 100 | 4,000 | 6 | 1.00 | 9 | 2.8 | 110 | 100 | 897 |
| Gossip | 300 | 12,000 | 6 | 1.00 | 9 | 2.8 | 118 | 300 | 2,689 |
| Gossip | 1,000 | 40,000 | 6 | 1.00 | 9 | 2.8 | 130 | 1,000 | 8,980 |
| Full mesh | 10 | 400 | 9 | 1.00 | 16 | 7.7 | 195 | 10 | 92 |
| Full mesh | 30 | 1,200 | 29 | 1.00 | 10 | 16 | 640 | 30 | 285 |
| Full mesh | 100 | 4,000 | 99 | 1.00 | 10 | 46 | 2,190 | 100 | 897 |

The largest run took an hour on up to 11 cores, with 18 GB of memory and about 16 GB of files. Its devices arrived
within 16 virtual minutes, because only about 100 run at once. Its nodes were those of an earlier commit, `579e37c`
with the status-record lookup and the snapshot choice; the other rows are from `37049c3`.

Devices that arrive singly cost more per batch, because each batch is a range with its own signature. The following
runs are from release 0.1.0, whose storage tasks were not grouped, with a heartbeat of one second. The last column is
virtual time from the end of the last round until every depot has applied everything.

| Topology | Depots | Devices | Most neighbours | Crossings per entry | Range bytes per batch | Announcement bytes per batch | Status bytes per batch | Idle bytes/s | Vector entries | Largest Hello, bytes | Convergence |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Gossip | 10 | 1,000 | 5 | 1.00 | 156 | 52 | 85 | 31 | 10 | 115 | 0.6 s |
| Gossip | 30 | 1,000 | 6 | 1.00 | 180 | 81 | 97 | 37 | 30 | 299 | 0.4 s |
| Gossip | 100 | 1,000 | 6 | 1.00 | 181 | 90 | 108 | 41 | 100 | 929 | 0.5 s |
| Gossip | 300 | 1,000 | 6 | 1.00 | 181 | 91 | 109 | 42 | 300 | 2,730 | 0.5 s |
| Gossip | 1,000 | 1,000 | 6 | 1.00 | 180 | 87 | 110 | 42 | 1,000 | 8,202 | 0.9 s |
| Gossip | 120 | 4,000 | 6 | 1.00 | 182 | 88 | 109 | 41 | 120 | 1,109 | 0.4 s |
| Gossip | 10 | 40,000 | 6 | 1.00 | 167 | 66 | 102 | 34 | 10 | 125 | under 0.1 s |
| Full mesh | 10 | 1,000 | 9 | 1.00 | 165 | 97 | 196 | 63 | 10 | 115 | 0.1 s |
| Full mesh | 30 | 1,000 | 29 | 1.00 | 179 | 336 | 634 | 203 | 30 | 299 | 0.1 s |
| Full mesh | 100 | 1,000 | 99 | 1.00 | 181 | 1,123 | 2,168 | 693 | 100 | 929 | 1.2 s |

With gossip, a depot's cost per batch stops growing at about 100 depots, and does not depend on the number
of devices. In a full mesh its control traffic grows with the number of depots. A vector takes about nine
bytes per depot and nothing per device.

1,000 depots need a limit of 20,000 file descriptors.
