# Failed simulator and checker runs were never examined

The outputs of the [earlier runs](../process-checker.md) are lost, so new runs replace them. These failed:

| Run | Cause |
|---|---|
| Simulator seeds 73 and 221 | conf33 and conf24 |
| Simulator seed 101 | The first fix of conf24 let a clone's write clear a partly folded INSERT. It passes with the correction of that alone |
| History 2041 | conf41 |
| History 10679 | The checker took an unlisted entry, which replaces a collected clock, for a conflict |

Simulator seed 1043 and history 11265 failed on intermediate builds. They pass now, and were not traced.

After the fix of conf41, simulator seeds 1 to 200 pass, and so does `syncline check` with seeds 1 and 2 (3 depots, 6 devices, 90 s).
