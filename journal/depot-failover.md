# Choosing a depot, and choosing voters

A device dialed one depot at a time, with 4 s for each silent one and 30 s in all.

| Option | Result |
|---|---|
| A shorter timeout | Not built. It fails slow links, and the delay still grows with each silent depot |
| Dial all depots at once | Not built. It costs 120 handshakes a sync, and loses the preference for the device's own region |
| Chosen: 0.75 s for the first depot, then twice as many attempts every 0.2 s | The eleventh address is dialed after 1.35 s and the 120th after 1.95 s, by calculation |

With 0.25 s between the steps, a simulated round behind ten silent depots took 2.54 s. The cost: a link whose handshake
takes over 0.75 s makes several, and may use another depot than its first.

Four voters could all lie in one region. Regions would need a new option that an operator must set correctly. Instead
every depot that has answered votes, and a publication opens one connection per depot.

## With real processes

Eight depots on loopback, silenced with SIGSTOP, at a load average of 50 to 80 on 32 cores. Six samples each, from three
alternating runs. The edit is committed at the moment of the silence, and timed until a running depot shows it.

| Case | Before | After |
|---|---|---|
| Extra time of a sync whose first depot is silent | 0.28 to 0.73 s | 0.46 to 0.82 s |
| The same with half of the depots silent | 0.43 to 0.90 s | 0.53 to 0.87 s |
| A watching laptop's edit, its depot silent | 1.6 to 3.2 s | 1.1 to 2.1 s |
| The same with half of the depots silent | 2.1 to 3.1 s | 1.1 to 1.8 s |

Counting two silent heartbeats took up to 3 s. A timer now ends the link 2 s after its last frame, the device redials
without backoff, and no depot gets a head start. The three were measured only together; the first two rows did not
change. One earlier sample took 3.2 s, with a script that did not wait for the laptop's first round.

## Slow links

On a link of 64 kbit/s up and 128 down with a round trip of 1 s, a laptop that knew 120 depots never synced. A handshake takes two round trips, and by then the doubling had
started all 120. Their bytes occupied the link for longer than any timeout, so the connection that had won seemed silent.

| Option | Result |
|---|---|
| A fixed limit of 8 attempts | Not built. Where packets are dropped, 120 addresses would take 60 s in the first pass and 120 s in the second |
| Limit only the TLS handshakes, after TCP has connected | Not built. A stopped depot or a transparent proxy accepts TCP, and would hold a slot for the whole timeout |
| Chosen: double up to 16, then grow fourfold every 4 s, and extend the limits of silence by the handshake's whole seconds | The round took 9.2 s and 19 connections, in one run |

The eleventh address is still dialed after 1.35 s, but the 17th after 5.35 s and the 120th after 9.35 s, by calculation. The two parts were measured only together.
A depot that is slow to answer because of its load also gets the longer limits.
