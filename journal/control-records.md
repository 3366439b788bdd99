# Spreading control records

## Problem

Every connection must bring both sides up to date on migrations, enrolments, revocations and addresses before
data moves. There are thousands of records, almost nothing changes between two syncs, and a round trip costs
50 ms on the main job's link.

## Options

These were compared by reasoning; only the last was built.

| Option | Why not |
|---|---|
| One chain for everything | A revocation would need a quorum, just when a depot may be the thing to revoke. Depots could not sign their own addresses |
| A sequence number per signer | A restored headquarters reuses numbers, and the second record with a number never spreads |
| A cursor per peer | State for each pair of sites, and wrong after a restore |
| Send all ids | 32 KB per sync for 4,000 sites |
| Chosen: a chain for what needs one meaning, and a set with a digest for the rest | |

Equal summaries end the exchange after half a round trip, which overlaps the sync protocol's greeting. The
digest is a running XOR stored in each row, so opening a site reads one row for it. `EnrolmentTest` checks that
an idle exchange costs the same with 2 and 2,002 sites, within 200 bytes, and that one new record costs under 8 KB.

Forwarding keeps a bit set of pending records per connection, and reads 128 KiB at a time while the socket is
writable. Pushing the records themselves would queue a bulk enrolment once for each of 1,000 connections.

## Certificates and wrong clocks

Standard validity checks turn a tablet at 1970 or 2099 into a TLS error, before the clock refusal that tells the
user what to do and records the evidence for restamping. They also lock out a laptop that missed its renewal,
and the whole fleet if headquarters stays down. So TLS checks only the issuer. Expiry is checked one layer up,
against the earlier of the local clock and the newest record of headquarters, and a renewal record counts for
a site that has not fetched it yet. Renewal on request was rejected because it needs the laptop and headquarters
online together.

The simulator found the case that this missed: headquarters at 1970 issued a certificate that ended in 1972,
before its own earlier records, so every other site refused it. It now dates what it signs no earlier than its
newest record.
