# 1,000 depots as processes

## The question

Do 1,000 `serve` processes with default settings converge after kills, power losses, a partition and a migration?
The [simulated run](simulated-scale.md) of that size had no faults, TLS or joins, and its heartbeat was 15 s.

One machine cannot answer it. In a run of 12 depots the median process took 185 MB, so 1,000 exceed its 125 GB. With the
default heap a process can grow to about 600 MB, which allows 50 on a host with 32 GB. So the cluster had 20 such hosts with eight cores, and one for headquarters.

## The run

There was one run of [the driver](../tests/system/generators/large_fleet/README.md), of 45 core-hours, on 0.4.0 before its last fixes. Processes, TLS, sockets and disks were real; the hosts were virtual machines,
and a power loss dropped their unsynced writes. There were no devices, and the data was small.

Each depot joined from headquarters, all within 240 s. Python's SQLite client then wrote to each about once a minute for 130 s, and once more at the end.
A transaction inserted a row and updated one of ten rows that all depots wrote. The client recorded each attempt and acknowledgement on a disk that lost nothing.

| About | Fault |
|---|---|
| Throughout | 92 random `kill -9`, each with a restart after 2 to 20 s |
| 15 to 90 s | 150 depots are partitioned from the rest, and keep writing |
| 30 s | `migrate` renames a column and adds one. Its first attempt succeeded, in 7.6 s |
| 55 s | 99 depots lose power, and restart from 63 s |

## Result

**All 1,000 converged.** Each had all 3,119 acknowledged rows and no other, the same `digest`, and the same rows as read by plain SQLite.
Of the transactions, 708 were written on the old schema. No edit stayed pending or in quarantine, no write failed, and no server exited by itself.

| Quantity | Median | Maximum |
|---|---|---|
| From the fleet's last write until a depot shows every row, polled every 2 s | 20.9 s | 22.7 s |
| Peak resident memory | 476 MB | 510 MB |
| File descriptors at the end | 109 | 126 |

A depot had a sixth of a core, and the hosts were saturated during the load, so the time says little about depots with their own machines.
The only warnings were 316 failed incoming handshakes.

**An idle depot is not free.** Before the first write, 50 depots took 2.3 cores in one sample of 3 s, mostly on their event loops and log readers. The cause was not isolated.
