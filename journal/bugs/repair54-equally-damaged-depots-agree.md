# Two depots with the same damage confirm each other (open)

- **Found by** the project's simulator, with seed 401112.
- **Symptom.** Two stopped depots had the same flipped bit. After their start, one kept the value although headquarters had the right one.
- **Cause.** The full pass that [repair27](repair27-damaged-value-served.md) added compares each part with one peer, and asks others only about a difference.
  The value stays until a later pass has an intact peer. Passes are an hour apart below 8 MiB, and otherwise take four days.
- **No fix attempted.** A pass with every peer would multiply the reads at each start. `syncline compare` with an intact depot finds the difference at once.
- **Tests.** `repro/limits/equally_damaged_depots_agree.py` is expected to fail.
