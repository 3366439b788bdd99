# A busy site never started its write pause

- **Found by** a model-run search for tests that fail only sometimes.
- **Symptom.** A laptop that kept saving stayed on its version while another site's edits arrived during each of its merges. Slow merges suffice, so an overloaded machine can cause it.
- **Cause.** A pause must not start while the site has a backlog. `MergeLoop` took every unapplied batch for one, also a batch that had arrived during the previous step.
- **Fix.** A site also counts as caught up if its previous step has merged all that the log had at that step's start.
- **Cost.** A pause also includes the merge of what arrived during one step. Not measured.
- **Test.** `corrections/busy_site_never_pauses.py`. Without the fix the laptop had not migrated after 300 s; with it the script took 14 s.
