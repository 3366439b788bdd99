# The storm on real machines

## One tenth, first run

12 depots and 300 laptops in a 400 s window, on 60 VMs with 2 cores and 8 GB each; eight laptops per machine,
and each connected laptop alone. Two depots and their laptops were cut off for 80 s, and two others lost power
for 50 s. All 300 laptops matched the reference model, and the 24 digests were equal.

| Measure | Result |
|---|---|
| Baseline, lone sync | 3.3 to 7.2 s (median 4.3), 3.9 to 9.6 s (median 5.6) |
| Backlog without a fault | p50 13.4 s, p99 19.5 s: 2.6 and 4.1 times the machine's lone sync |
| Backlog at a faulted depot | p50 13.7 s, p99 20.5 s |
| 25 laptops in one second | p50 13.1 s, p99 19.1 s |
| Push acknowledged | about 0.9 s after connecting; at most 3.5 s in the burst |
| Pinned laptop, 2 million held edits | 49.6 s |
| In every log, in every depot's tables | 2.6 s, 18.4 s after the last push |
| Depot traffic | 95 MB received for 93 MB of new log |
| Depot memory with a 1 GB heap | 1.0 to 1.5 GB |

Neither the faults nor the burst made a difference, so the depots were not the bottleneck. The laptops' times
had two modes, 6 to 7 s and 13 to 19 s, and the median moved from 10 s to 15 s as the depots' logs grew.
