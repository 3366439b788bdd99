# Storm results of release 0.1.0

[The storm](../docs/storm.md) has the method.

## One tenth of the storm

One run at commit `37049c3`, with a seed used for nothing else: 12 depots, and 300 laptops within ten minutes that push
6 million edits. Every copy has 2 GB. **The median laptop takes as long as a lone sync, and both p99 targets are missed.**

The verdict is `contents=ok`. All 12 depots and the 12 connected laptops reached one digest, and all 300 laptops matched
the reference model and their vectors (every row, or every second one on the connected laptops).

![Backlog times and depot logs at one tenth](storm-tenth.svg)

| Backlog time | Laptops | p50 | p99 | Maximum | Over the machine's lone sync, p50 and p99 | Target |
|---|---|---|---|---|---|---|
| Baseline | | 4.3 s | | 7.2 s | | |
| Lone sync | | 6.1 s | | 8.6 s | | |
| No fault | 182 | 5.9 s | 11.0 s | 11.6 s | 1.01, 1.88 | 1.5: missed |
| The same, until any 500,000 edits are merged | 182 | 5.8 s | 11.0 s | 11.5 s | 1.01, 1.87 | |
| Home depot cut off or without power at some time | 91 | 6.4 s | 10.2 s | 10.2 s | 1.14, 1.60 | |
| Of those, connected as or while their depot had no power | 8 | 6.3 s | | 8.0 s | At most 2.5 s longer | Lone + 5 s: met |
| 25 laptops in one second | 25 | 7.7 s | 11.6 s | 11.6 s | 1.22, 2.52 | 2: missed |
| Clock two hours fast, after its refusal and correction | 1 | 5.4 s | | | | |
| Back with at least 2 million held edits, until none is held | 1 | 24 s | | | | |

| Measure | Result | Target |
|---|---|---|
| A laptop's push is acknowledged | p50 0.7 s, p99 1.3 s after it connects; at most 3.0 s in the burst | |
| Every edit is in a depot's log, after the last push | median 1.1 s, maximum 2.1 s | 30 s: met |
| Every edit is in a depot's tables, after the last push | median 9.5 s, maximum 13.5 s | 5 min: met at a tenth of the arrival rate |
| A connected laptop has every edit, after the last push | median 11.6 s, maximum 15.8 s | |
| Depot CPU | median 277 s, maximum 312 s | |
| Depot peak memory, 512 MB heap | median 765 MB, maximum 860 MB | 1 GB: met, with far fewer than 1,000 connections |
| Depot traffic | median 95 MB received for 95 MB of new log, and 833 MB sent | Each range about once: met |

**Why the p99 is late.** 13 of the 182 laptops exceeded 1.5 times their lone sync. They used about as much user CPU time as
the others (4.9 against 4.5 s), but the hypervisor withheld their cores for 3.0 s against 0.2 s, and their kernel time was
5.8 against 3.5 s. Two of the burst's 25 exceeded 2 times, with 4.9 s withheld. The burst also has a cost of its own: the
depot needs about 3 s to send 250 MB, and the 12 laptops that began merging early took 9.1 s against 6.6 s for the others.
Kernel time per sync fell from 4.9 to 3.0 s during the run, so the lone syncs, which come first, favour late laptops' ratios.

**Hardware.** 60 VMs with 2 AMD EPYC cores and 8 GB each, joined by tunnels that use those cores, with a round trip of
about 2 ms. Each depot and each connected laptop had its own VM, and eight of the other laptops shared one process and a
3 GB heap. Machine speeds vary: the baseline took 2.9 to 7.2 s. Processes, sockets, TLS and disks were real. The backlog's
writers and the offline week's clocks were simulated.

**Faults.** Two depots and their laptops were cut off for 120 s from second 127. Two others lost power, with their
unsynced writes, at second 304, each within about a second of a laptop's connect, and were restarted 75 s later.

## The full storm's load on a few machines

A tenth of the fleet has a tenth of the arrival rate. So a second run at `37049c3` gave three two-core depots a log of
60 million edits (948 MB) at once, from 2,972 simulated laptops. Each also served seven real laptops. Headquarters, which
held the log, had eight cores and is left out; its peak memory was 905 MB. The verdict is `contents=ok`, with one row in 11
checked on the connected laptops.

| Measure | Result | The full storm needs |
|---|---|---|
| Depot apply rate over 60 million edits | 93,000, 120,000 and 123,000 edits/s | 67,000 to finish within 5 min; 100,000 to keep up |
| Depot peak memory | 834 to 850 MB | 1 GB |
| Depot disk at the peak | 3.6 GB of tables, 2.2 GB of write-ahead log, 0.9 GB of log | |
| Backlog time of 27 laptops, with that log behind the backlog | median 5.9 s, maximum 10.0 s | |
| Apply rate of four laptops that stayed connected | 40,000 to 42,000 edits/s, or 24 to 25 min in all. A lone sync has twice that rate | No slower per edit: missed |

**Extrapolated, not measured:** at these rates a full storm's depots would have every edit in their tables one to two
minutes after the last push, and its connected laptops about 15 minutes after it, which is later than the 10 minutes of the
older code. That run had no gossip to forward and a quarter of a depot's laptops, and the slowest of 120
machines would be slower than the slowest of three.

## The full storm, on older code

One run of the full storm, at commit `9785fc6` and with a seed used for nothing else: 120 depots, and 3,000 laptops
within ten minutes that push 60 million edits. **The backlog targets were missed.** It has not been repeated at
this size. Its lone sync had nothing to seal or push, which take about 0.9 s, so its ratios are about a sixth higher
than today's definition would give. The times in seconds are comparable.

No wrong row and no lost edit was found. 119 of the 120 depots and 118 of the 120 connected laptops converged, all
with one digest, and 2,998 of the 3,000 laptops matched the reference model and their vectors. The run was
stopped while the others were still merging or being checked, so the report's own verdict is `contents=failed`.

![Backlog times and depot logs](storm.svg)

| Backlog time | Laptops | p50 | p99 | Maximum | p99 over the machine's lone sync | Target |
|---|---|---|---|---|---|---|
| Baseline | | 4.3 s | | 8.3 s | | |
| Lone sync | | 5.0 s | | 8.8 s | | |
| No fault | 2,623 | 15.3 s | 28.4 s | 39.5 s | 6.6 | 1.5: missed |
| Home depot cut off or without power at some time | 350 | 14.6 s | 27.5 s | 29.9 s | 6.7 | |
| Of those, connected while their depot had no power | 12 | 14.9 s | | 16.7 s | 4.3 (maximum) | Lone + 5 s: missed |
| 25 laptops in one second | 25 | 12.5 s | 15.1 s | 15.1 s | 4.3 | 2: missed |
| Clock two hours fast, after its refusal and correction | 1 | 10.6 s | | | | |
| Back with at least 2 million held edits, until none is held | 1 | 89 s | | | | |

| Measure | Result | Target |
|---|---|---|
| A laptop's push is acknowledged | p50 0.8 s, p99 2.1 s, maximum 4.1 s after it connects | |
| Every edit is in a depot's log, after the last push | median 3.0 s, maximum 4.4 s | 30 s: met |
| Every edit is in a depot's tables, after the last push | median 8.2 min, 2.7 to 15.5 min for 119 of 120; 1 had not finished when the run was stopped | 5 min: missed |
| A connected laptop has every edit, after the last push | median 10.3 min, 5.3 to 16.8 min for 118 of 120; 2 had not finished when the run was stopped | |
| Depot CPU | median 1,309 s, maximum 1,774 s | |
| Depot peak memory, 512 MB heap | median 1,015 MB, maximum 1,034 MB | 1 GB: at the limit, with far fewer than 1,000 connections |
| Depot traffic | median 954 MB received for 945 MB of new log, and 13.4 GB sent | Each range about once: met |

That code sent a depot's own stream first, so the backlog ended in a laptop's second or third merge transaction.
Depots applied about 55,000 edits a second, and laptops about 50,000. [The journal](storm.md) has the analysis.

**Hardware.** 600 VMs with 2 AMD EPYC cores and 8 GB each, joined by tunnels that use those cores, with a round trip
of about 3 ms. Each depot and each connected laptop had its own VM, and eight of the other laptops shared one process
and a 3 GB heap. Machine speeds vary: the baseline took 2.1 to 8.3 s. Processes, sockets, TLS and disks were real. The
backlog's writers and the offline week's clocks were simulated.

**Faults.** Ten depots and their laptops were cut off for 120 s from second 124. Four depots lost power, with their
unsynced writes, at second 304, and were restarted 65 s later.
