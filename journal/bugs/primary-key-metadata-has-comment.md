# `getPrimaryKeys` named a key after a comment (client27)

**Found by** an independent, model-run test of the clients.

**Symptom.** `PK_NAME` was "moved by Syncline */,".

**Cause.** sqlite-jdbc finds the name with a regular expression, which matched the word "constraint" in the comment that replaces UNIQUE.

**Fix.** `SynclineMetaData` parses such a table itself. Changing the comment was rejected, because published migrations contain it.

**Tests.** `primary_key_metadata_has_comment.py`.
