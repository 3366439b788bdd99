# A page writer whose heap does not grow with the rows

[The manual](../docs/internals/streaming-writer.md) describes the result. [The one-pass merge](one-pass-merge.md) is its caller.

## The problem

The in-memory planner holds about 250 bytes a row, so a merge ends at 2.5 million edits. Each merge rewrites most of the file, and a storm made a laptop write 100 GB.
A prototype streamed the pages, and merged 60 million edits in 40 to 47 s instead of 200. It could not ship:

- it supported one schema, and gave wrong values for WITHOUT ROWID, generated columns, affinity and original defaults;
- its rebase relied on the caller to name every saved row, and missed a change of an overflow page;
- it rebuilt all interior pages, also in each rebase, and was 25% slower at 500,000 edits;
- ten saves a second filled the WAL's gap, which lost the whole pass.

## The rebase

| Option | Outcome |
|---|---|
| Plan key ranges again from the new snapshot, as the planner does with single leaves | Not built. An application that appends to a table hits the range with all of the merge's inserts, in every round. Each repeated range must also cancel its edits in every index |
| Replace the whole file's pages, and replay all of the clients' changes | Not built. No page can collide, but it must order every tree, and local indexes can have custom collations |
| Hide the clients' pages, and let the caller name their rows (the prototype) | A seal empties the outbox, and a small merge never enters it. A row that the caller misses is lost |
| **Hide their pages, compare them, and keep the operations** | Chosen. One primitive, a sorted batch of edits on a planned tree, serves the pass and every rebase |

Keeping the operations gives the planner's semantics exactly, so its fuzz, hazard, fault and power-loss tests run unchanged. It also makes lost frames cheap to the caller, and lets one table's
key ranges run in parallel. It costs temporary bytes; see below.

Indexes take over the clients' own entries. Deriving those from the changed rows looked simpler, but SQLite overwrites a payload of equal size in its overflow pages without writing the leaf.
Finding that row would need a scan of the table. The plan records the leaf of each overflow page that it reads, and leaves all others to the client.

With 216 saves during a pass over 6 million rows, all three rebases together took about 0.2 CPU seconds, and the commit after them about 16 ms (sampled every 4 ms).

## What the generators found

| Finding | Cause |
|---|---|
| "index does not match its table" after `REINDEX` | An entry moved to other overflow pages, and counted as a deletion and an insertion, although the plan had deleted it. It is now copied only if the plan has it |
| "referenced twice" after a relocation | A page stayed marked as released when a client's tree took it |
| "index does not match its table" beside SQLite 3.40 (seeds 5038 and 6152) | It encodes a REAL in an index differently, so rewriting an equal row replaced an entry that the plan had deleted. Such an entry now reverts its row. I had seen this case and judged it too rare to handle |
| Out of memory with rows of 32 MiB on eight threads | Each sort held several copies. An operation above 64 kB is now stored once, and read by one task at a time if it is above 1.6 MB |

The first three were aborts. No seed has produced a wrong row or a corrupt file.

## The gap

A larger gap alone does not help a long pass: the commit must fill it, and narrowing it beforehand left the frames exposed during the rebases. Two changes apply to both writers.

- Once half of the gap is used, each hold of the lock queues the first 2 MB of staged frames again. The checksum of the last of them becomes the seed.
- Padding is verified in pieces of 4 MB. A client that overwrites some costs only those, so the last hold fills at most 12 MB, and no longer as much as clients have committed.

One client transaction that exceeds the remaining gap still costs all pages. A second copy of the frames would prevent that, for as many bytes again.

## Slack in packed leaves

Two tables of 500,000 rows and their four indexes were built by the writer, and then edited at evenly spaced keys. The counts are deterministic.

| Slack in tables; indexes | Pages after the build | Frames of 4,000 edits | Frames of 40,000 edits | Pages after those |
|---|---|---|---|---|
| None | 37,950 | 11,950 | 43,697 | 42,632 |
| **3%; 6%** | 39,362 | 6,542 | 40,957 | 40,725 |
| 6%; 12% | 40,890 | 6,595 | 41,523 | 42,274 |

Counts above 10,000 include 4,096 frames of padding.

## Compressing the temporary files

`bench merge --scale 0.25`, 15 million edits, one run each on two cores of a machine with a load of 120. The blocks of both the merge's sort and the writer's were compressed with zstd.

| Level | Written, MB | CPU seconds | Samples in zstd |
|---|---|---|---|
| -5000, which hardly compresses | 4,074 | 31.4 | 2% |
| -5 | 3,448 | 36.1 | 17% |
| -1 | 3,289 | 43.2 | 20% |

I had expected the saved writes to pay for it. Blocks of 16 kB with the benchmark's values compress too little. Commit `f510ea59` has the code.

## Small merges

CPU seconds on two cores, with the device's JVM options. The writers alternated three times, on a machine with a load of 90 to 210, so differences under about 15% are noise.
The first two rows call `putRows` in a new JVM, on six tables of a million rows. The others are `bench reconnect --scale 0.4`, with 200,000 edits; there the streaming writer also builds the migration's copies.

| Work | In-memory planner | `-Dsyncline.pages.streaming=true` | `-Dsyncline.merge.onePass=true` |
|---|---|---|---|
| 240,000 operations | 5.24, 5.70, 4.87 | 5.53, 4.83, 3.96 | |
| 18,000 operations | 1.43, 1.46, 1.65 | 1.37, 1.40, 1.36 | |
| A process's first reconnect | 8.12, 6.99, 9.51 | 8.27, 8.57, 7.19 | 7.09, 6.92, 8.06 |
| Its second | 4.01, 4.04, 4.37 | 3.91, 3.25, 4.33 | 4.45, 4.62, 4.52 |
| Its third | 3.86, 2.94, 3.37 | 3.57, 3.12, 3.02 | 3.68, 3.12, 3.21 |

The prototype's 25% are gone: leaves are patched in bulk, and unchanged interior pages stay. The slack makes the replica 0.9% larger. The gate of 5% needs an idle machine and scale 1.

## What remains

- **Written bytes.** At 60 million edits the writer's temporary files take about 6 GB, so the merge writes 15 GB against a target of 12. Index edits store each entry twice, as a sort key and a record.
  A caller that could produce its operations again would need no stored ones.
- **Sixteen cores** are not measured. Key ranges, lookups and temporary files are parallel; the WAL has one writer, which pauses a third of the time for applications.
- Rows added to a table after its first flush use one thread.
- Copies for a migration still refuse rows above 2 MiB, because `TreeScan` does.
- `auto_vacuum` still aborts. Reserved bytes need nothing: the generators use up to 255.
- The fourth attempt after lost frames keeps the lock throughout, as before, which is long for a large pass.
- Once it is the default, delete `InMemoryTransaction` with the planner, and `TableBuilder` with `EntrySorter` and `TreeBuilder`.
