# A connection that ended inside a frame was not retried

**Found by.** An independent, model-run review.

**Symptom.** `sync` exited with 1 and "truncated frame" when a proxy or a killed depot closed the connection.
`KilledProcessTest` failed now and then.

**Cause.** `FrameDecoder` reported the end of the stream as an invalid frame, which `Failover` does not retry.

**Fix.** It is a lost connection.

**Cost.** None.

**Tests.** `NettyTransportTest`, `repro/review/cut_inside_frame.py`.
