# Comparing contents while the fleet writes

## The problem

Sites compared only version vectors. A flipped bit, an old `data.db` beside a newer WAL, or a write with triggers disabled
left two sites with equal vectors and different rows, for good. `digest --depot` could tell only when neither side had an
unsent, held or newer edit, which at 550 edits a second is never.

## Telling divergence from lag

Three designs were considered; only the third was built.

| Design | Why not |
|---|---|
| Compare only cells older than a cut-off time | A laptop that was offline for a week delivers old timestamps now, so no time is safe. Busy rows are never compared |
| Read at the site, then at the depot once it has caught up, then at the site again; compare the rows that did not change | Needs no knowledge of batches, but a one-shot `sync` would have to keep pulling |
| Exclude the rows that only one side may have edited | Built. One round trip per part, and no false candidate |

A row that no unsent or held edit writes is a function of the applied vector. The site hashes a part and sends its vector. The
depot reads from its log which rows the entries beyond that vector write, and both leave those out. More than 200,000 such
edits postpone the part, which also keeps comparisons out of a reconnect storm.

Rows and row clocks are scanned separately, because SQLite's key order and `RowKey`'s differ for reals, and because a table can
have millions of tombstones between two rows.

## Which side is wrong

A checksum per row would decide locally, but every merge would have to read and hash whole rows, and capture triggers cannot compute
one. So the evidence is, in order:

1. A row whose clock and table disagree about its existence is wrong.
2. A version that has every write of the other and one more is right. Row clocks have checksums, so a later timestamp is real.
3. The newest 64 MiB of the depot's signed log turn one version into the other.
4. A majority. With three or more depots only depots vote, because a laptop that joined from a damaged depot is no independent copy.

A depot takes a device's version on the third kind of evidence. A fleet's only depot also takes it when more devices have it than
agree with the depot, itself included. Two devices together could thereby set a value without being named as its author. The alternative was that such a
depot stays wrong and fails every laptop's sync; the replaced row and the site are listed.

**What cannot be decided.** Two copies that differ in a value which no log holds are symmetric: nothing in either file says which bit
flipped. And a row inserted with triggers disabled looks exactly like one whose key was damaged. Both are listed in
`syncline_differences`, and `sync` fails until another site or the user decides. An UPDATE with triggers disabled looks exactly like
a flipped value, so it is reverted, and the view keeps the replaced values.

## Measurements

One run each of `syncline compare`, with real processes on loopback and the reference database at a quarter of its size (486 MB).
The machine had a load average of about 70 on 32 cores, so the wall times are high.

| Case | Wall time | CPU of the site | CPU of the depot |
|---|---|---|---|
| No writes, no difference | 34.5 s | 12.2 s | 8.3 s |
| The depot commits 430 edits a second; 5,000 rows differ and are repaired from the log | 35.9 s | 22.7 s | 26.3 s, sealing included |

In the second run the slowest of 516 commits on the site took 151 ms. The time under the write lock was not measured separately.

## Wrong guesses

- Excluding the rows of held batches hid the most common damage: a missing row makes the next UPDATE of it fail, which holds the batch,
  which excluded the row. Such rows are now compared first.
- An old file beside a newer WAL cannot be recognized from inside, because the WAL has all the bookkeeping pages. The schedule is
  therefore a separate file, and any exit without closing makes a full pass due.

## Limits

- Between the removal of a corrupt block of row clocks and the comparison that restores it, a late edit can win that should lose.
  The comparison then corrects the row.
- The hidden columns of a migration are compared only through the values that they produce.
- Rebuilding a damaged index holds the write lock for as long as `REINDEX` takes.

## Found by later simulator runs

Seed 714732 listed a false difference. A device had deleted an own batch that enough depots had logged and that its depot had
not applied yet. A batch now also stays until the device's applied vector covers it.

## A flipped bit that spreads by snapshot

In seed 714808 a bit flipped at headquarters, both other depots were revoked, and every device then loaded its snapshot. All
sites agreed on the wrong value. A checksum per row would find it, but plain SQLite clients cannot maintain one.

The last intact copy is the one that the load overwrites, so the load now looks for two values with one timestamp.

- A join keeps the site's value, and the comparison decides. Doing that for every value undid ties with a clone. So where the
  snapshot's value could win a tie, or the site has collected the clock, only the depot's log is asked. It checks 4 MiB, starting at a table that the site id selects.
- A rebuild checks everything. It must take the snapshot's value, because a revoked depot can have forged the site's. It lists
  the replaced value, and asks the depot to check the row against its signed log. Listing alone left seeds 804006 and 805619 failing.

If the log no longer has the write, a rebuild leaves the flipped value everywhere, with a warning and the old value in
`syncline_differences` unless the site has collected that clock. A flip outside a join's sample is still lost if every other site loads that snapshot before it compares.

Collection first broke the log's evidence: timestamps before the horizon count as zero, so logged writes were ignored. The depot now
keeps those that its own clock shows.

The process checker then showed depots that had joined from a damaged one overwriting healthy devices. The main cause was that another value with an equal
timestamp counted as a further write, so one depot without the log sufficed. A new depot now compares all its rows at once,
and a site asks headquarters before it follows a majority: a value that its log confirms stays. If headquarters does not answer, the majority still wins.
