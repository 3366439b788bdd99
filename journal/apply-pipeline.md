# One scheduler, and exact evidence for a missing row

## Problem

Half of a transaction showed when one of its UPDATEs met a row whose INSERT was in transit (sync13). The [earlier rules](missing-rows.md)
inferred from applied clocks and completeness times that the INSERT had arrived. They also ended a wait to break a cycle: a late batch needed a
correction, which followed a batch of headquarters, which needed the late batch's row. [Three of three load runs](fault-check-0.4.0.md) failed on that.

Four selections decided what applies, and only one could group batches. To find missing rows, each merge decoded its batches up to twice more.

## Options

| Option | Verdict |
|---|---|
| Each batch names its author's whole vector | Not built. It is exact, but adds an estimated 1.3 kB to a batch of a few edits, and one missing stream would stop unrelated authors |
| The header names one clock for each inserting site | Not built. A clock proves nothing on a forked chain, and a collected INSERT has none |
| Wait until no depot has an unreceived write | Exact, but takes ten minutes, or as long as any depot is down. Kept for a lost INSERT, and for batches below feature level 4 that have no other evidence |
| Keep an INSERT's timestamp for ten days after its receipt | Not built. It still needs that wait, and each snapshot would have to carry receipt times |
| **The writer detects the absent row; only then are rows looked up** | Chosen. The row is the evidence, so forks do not matter. A merge that meets one repeats its current transaction |
| **The author announces its collection cut** | Chosen for the one case that the row cannot decide |

That case is an old tombstone and an UPDATE whose INSERT is collected. Either the author had not seen the DELETE, or it has a second INSERT.
A reader whose vector covers the author's cut has every such INSERT. A batch carries only the offsets that have risen, at about 11 bytes each.

`BatchScheduler` selects a batch with the closure of its dependencies, so a cycle becomes one commit instead of a reason to give up.
[Architecture](../docs/internals/architecture.md#scheduling) has the rules.

## What failed

- **"An INSERT precedes its UPDATE."** A correction is backdated. The first load run had no partial transaction, but two laptops stalled,
  because a correction did not accept a later INSERT as its supplier. The generated test now has backdated batches. For the same reason a
  correction's age cannot show that its INSERT is lost, so the start of its wait is stored.
- **"An author's own INSERT precedes the UPDATE in its chain."** One of 149 generated histories, with clones, failed until every UPDATE named its INSERT.
- **Skipping a lost write by its site** also ended the waits for that site's other old writes, which could be in transit. The proof now covers only batches written before it.
- **A limit for older batch formats** was rejected in a model-run review, because waiting is right in both of its histories.
- **Fewer lines.** The change deleted four classes and two inferences, but cuts, units and the list of lost rows added more than that.

## Results

`run_load.py` with `--seconds 110 --devices 4 --days 40 --spare-depots --add-faults offline,pin,join --corrections --offline-seconds 60` had no partial
transaction and converged for the seeds 94013, 94019 and 95001, which had 5, 4 and 13 before. Seed 94019 had one client error, the driver's rollback of an idle
transaction. Seed 94018, with restores, passed. Each ran once, before the rules for older formats and lost writes were tightened.

An UPDATE that finds an earlier row with its key does not wait. If another site's DELETE of that row arrives before the second INSERT, the row is absent meanwhile,
as in a serial order of the two transactions. The load checker would report that as a partial transaction; these runs did not.

## Profile of the main job

Flight Recorder sampled the cold `sync` of `taskset -c 0-3 syncline bench reconnect --repeats 1 --variants cold_writer`, once for `5418c24f` and once for
`d831d05f`. The load average was over 100 on 32 cores, so the wall times say nothing, and the shares of the 826 and 880 Java samples are rough.
Allocation is a sampled estimate; the unchanged large stages repeat within 4%.

| Stage | Samples before | After | MB before | After |
|---|---|---|---|---|
| Search for missing rows | 19% | 0% | 448 | 0 |
| Planning pages | 25% | 32% | 344 | 350 |
| Sealing 20,000 edits | 15% | 18% | 79 | 82 |
| Connection, TLS and log | 11% | 15% | 127 | 128 |
| Decompressing, decoding and folding | 7% | 10% | 418 | 423 |
| Row clocks | 8% | 9% | 87 | 85 |
| Resolving rows and detecting conflicts | 5% | 5% | 98 | 91 |
| Other | 10% | 10% | 100 | 95 |
| Total | | | 1,701 | 1,254 |

The remaining levers, largest first; none has been tried:

1. **Compilation.** The JIT compilers were busy for 4.4 s, which a warmed process or an AOT cache avoids.
2. **The checkpoint**, with 70% of the samples in native code. It delays the command's exit, but not queries.
3. **Garbage collection**, with 1.1 s of pauses. Decoding allocates a third of all bytes, because sections are copied into blocks and each row becomes objects.
4. **Planning pages.** Its largest single cost is sorting the edits of each tree.
5. **The seal and the connection**, which are a third of the samples, although they handle few edits.
6. **Row clocks**, which cost more on an aged replica than on this new one.

This workload has no UPDATE of a missing row. The cost of a merge that has one, a repeated transaction and one lookup for each UPDATE, is not measured.
