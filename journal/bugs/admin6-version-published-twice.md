# A restored headquarters can publish one version twice

- **Found by** the project's simulator.
- **Symptom.** The two branches refuse each other, and the sites of one must join anew.
- **Cause.** No site that the restored headquarters knows and reaches has the lost publication.
- **Fix.** None. In the script only a laptop enrolled after the backup has it. The files of headquarters and the answers of all
  known sites are then the same as in a fleet that never had that laptop, so a rule that refuses the first refuses both. It would
  leave every such restore to `--assume-current`, which forks alike. Merging two branches was not built.
- **Cost.** None.
- **Tests.** `repro/limits/restored_headquarters_forks_schema.py` is expected to fail.

The later outcome is in [Copies of a site](../copies-of-a-site.md).
