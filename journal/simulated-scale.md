# Scale curves from production nodes

## Problem

The target is 1,000 depots and 40,000 devices: each range should enter a depot about once, with small control
traffic and vectors. Bounded gossip also had to be compared with a full mesh.

## Options

| Option | For | Against |
|---|---|---|
| A model of the gossip logic over in-memory logs | Reaches the full size | Measures the model. Status records, heartbeats and handshakes would be assumed |
| Production nodes on real files, in the simulator | Every byte is the product's | 1.5 to 2.5 ms per batch and depot in one thread, so the two dimensions must be run apart |

The second was built. The figures are in `docs/testing-simulator.md`.

## What had to change to reach 1,000 depots

- Joining is quadratic: each of 1,000 depots would verify 2,000 signatures. The records are verified once
  and `control.db` is copied.
- The first attempt ran out of file descriptors at a limit of 20,000. A depot held 23, twelve of them for its
  connections to the log. The number of log readers became a setting.
- Each depot's WAL files grow to several megabytes, so the run truncates them once per virtual second.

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
