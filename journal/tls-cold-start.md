# TLS in a cold process

## Problem

A cold `syncline sync` may take 1.4 times the baseline, which leaves about 1.2 s for everything that is not
the merge. The first connection used all of it.

## Measurements

A new JVM opens a site, connects over loopback, exchanges summaries and receives 10 MB. Times are from `main`
on, for three or four runs each, on JDK 17 and a 32-core AMD EPYC machine that other work shared (load average
7 to 17), so differences under 100 ms are noise.

| Variant | Total | Of which the 10 MB |
|---|---|---|
| JDK TLS | 1,875 to 2,108 ms | 392 to 449 ms |
| BoringSSL through netty-tcnative | 1,179 to 1,202 ms | 115 to 134 ms |
| With a class-data sharing archive | 790 to 868 ms | 97 to 120 ms |
| With our own key manager, and libraries loading on other threads | 730 to 901 ms | 73 to 119 ms |
| With Bouncy Castle's jar signature removed | 534 to 664 ms | 72 to 95 ms |
| JDK TLS with the archive, key manager and preloading, signed jar | 1,509 to 1,695 ms | 383 to 450 ms |

- The JDK's AES-GCM is fast only after the optimizing compiler has run, which 10 MB does not wait for.
- Netty's default key manager stores the key in a PKCS #12 store and reads it back. The class loading log showed
  about 70 ms of key derivation for that.
- Loading Ed25519 on another thread gained nothing at first: connecting fell from about 340 ms to 120 ms, and
  creating the event loop rose from 130 ms to 300 ms. The first class from a signed jar verifies the jar's
  manifest, and class loading on the other threads waited for it. The distribution therefore ships that jar
  unsigned, which also lets its classes into the archive.
- Turning off Netty's leak detection, flight recorder events and machine id lookup changed nothing measurable.

## Choice

BoringSSL, with the JDK as the fallback where the native library does not load. A site has a P-256 key for
TLS, which both accept by default, and an Ed25519 key for records and streams, whose signatures are
deterministic and so replay in the simulator.
