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
