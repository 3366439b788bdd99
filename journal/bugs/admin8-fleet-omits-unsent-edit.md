# `fleet --not-synced-since` omitted an unsent edit

- **Found by** an independent, model-run test of depots and revocation.
- **Symptom.** A laptop that committed during a long pull was not listed.
- **Cause.** The report's arrival time counted as the time up to which everything was pushed.
- **Fix.** A status has the time of the oldest unsent edit. Five minutes are subtracted for the clock skew. An earlier release
  that reports unsent edits is always listed.
- **Cost.** One optional protocol field.
- **Tests.** `repro/depots/fleet_omits_laptop_with_unsent_edits.py`.
