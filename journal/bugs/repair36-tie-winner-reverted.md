# The comparison replaced the winner of a tie

**Found by** an independent, model-run test of recorded histories.

**Symptom.** Two copies of a laptop wrote one cell with one timestamp. The depot's log had only the loser, and every site ended with it.

**Cause.** A logged value with the timestamp of a cell counted as proof.

**Fix.** It refutes the depot's greater value only if no applied batch outside the searched log can have that timestamp, or if the peer has the logged value.

**Cost.** A flip to a greater value that both sites share is found less often.

**Tests.** `repro/faults/log_reverts_tie_winner.py`.
