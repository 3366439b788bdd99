# What a laptop and the admin page know of 40,000 devices

## Laptops

Every site stored and verified every enrollment: 30 MB at 40,000 devices, and as much again with each renewal. A laptop uses other devices'
enrollments for two things. It shows their names as authors, offline too, and it returns enrollments that a restored headquarters has lost.

Only the last option was built.

| Option | Why not |
|---|---|
| Only its own enrollment | `conflicts` and `history` would show ids, and in a fleet without depots no other site could return an enrollment |
| Ask the depot for a name when it is shown | Those commands work offline |
| A signed record of names for each `enroll` | About 8 MB if devices are enrolled singly |
| The enrollments of its group of 64 ids, and compressed blocks of 1,024 names from its depot | Chosen. Up to 63 other laptops have each enrollment |

The names are unsigned. Depots are already trusted to say who wrote an edit.

The digest of a device's records is the depot's digest with the other groups' ids removed by XOR, so an idle exchange still ends after one
summary. Both ends use it only if both have sent it, so release 0.3.0 still gets every record and no feature level is needed.

`bench fleet` gives a `control.db` of 167 kB with 40,000 devices, whose numbered names compress well. 1,000 depots raise it to 1,146 kB, which
misses the aim of 1 MB. A laptop needs each depot's key and address, but not its whole certificate. Revocations also stay on every laptop, and an
upgraded one keeps the enrollments that it had.

## The admin page

The page loaded every site every five seconds: 17 MB. Compression would have left the parsing, and changes since the last refresh would have
left the first load. The depot now filters, sorts and pages the devices. It sends one page for each of the eight filters, so choosing a filter
needs no wait. A response has 568 kB with 1,000 depots, nearly all of it for them.

The depot still reads every certificate for each request, which took 0.55 s.
