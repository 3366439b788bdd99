# An idle watcher used 5.7 MB of mobile data a day

- **Cause.** Both ends sent a heartbeat every second, which lets a watcher leave a silent depot after two.
- **Fix.** After 20 s without other traffic than status reports, both send one heartbeat in eleven (`HeartbeatPacer`). A flag beside the heartbeat announces that, so release 0.5.0 ignores it:
  its depot keeps the full rate and tolerates 15 silent seconds, and its device never asks. Any traffic cancels the allowance, so a device that pushes notices a dead depot within 3 s.
- **Rejected.** A longer heartbeat for all links would slow every failover. Counting the report of every five minutes as traffic would have cost about 0.4 MB a day.
- **Cost.** An idle watcher notices a silent depot after up to 15 s, and receives nothing meanwhile.
- **Tests.** `HeartbeatPacerTest`; `sync/idle_watcher_uses_mobile_data.py` requires under 1 MB a day, before packet headers.
