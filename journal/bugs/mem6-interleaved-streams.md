# Interleaved large transactions crashed `serve`

**Found by.** An independent, model-run test, as an OutOfMemoryError.

**Cause.** `BatchCursor` buffered 16 MiB per stream.

**Fix.** All streams share that limit; other fragments are read again.

**Test.** `repro/depots/interleaved_streams_exhaust_heap.py`.
