# Transient read error

Found by an independent, model-run test of storage. After transient read errors, sync refused an intact file while an application
had it open.

**Cause.** SQLite reports EIO as corruption, and the marker was never checked again.

**Fix.** Each attempt to replace the file checks it first, and removes a wrong marker.

**Tests.** `repro/storage/transient_read_error.py`.
