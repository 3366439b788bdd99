# Serve exits on open file

Found by an independent, model-run test of replication. `serve` exited if an application had its corrupt file open.

**Cause.** A failed start was final.

**Fix.** `NodeSupervisor` retries while the file is in use.

**Tests.** `repro/replication/serve_exits_on_open_corrupt_file.py`.
