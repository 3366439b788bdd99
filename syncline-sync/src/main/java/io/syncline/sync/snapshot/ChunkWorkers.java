package io.syncline.sync.snapshot;

import com.google.protobuf.ByteString;
import io.syncline.sync.runtime.Environment;
import io.syncline.sync.runtime.Worker;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The workers that hash, compress and decompress chunks in parallel. */
final class ChunkWorkers {
  static final int WORKER_COUNT = 8;

  private final List<Worker> workers = new ArrayList<>();
  private int nextIndex;

  ChunkWorkers(Environment environment) {
    for (int index = 0; index < WORKER_COUNT; index++) {
      workers.add(environment.createWorker("snapshot-chunks"));
    }
  }

  Worker getNextWorker() {
    nextIndex = (nextIndex + 1) % WORKER_COUNT;
    return workers.get(nextIndex);
  }

  /** Returns the hash of each chunk that {@code file} holds, and an empty one for the others. */
  CompletableFuture<List<ByteString>> hashChunks(ChunkedFile file) {
    CompletableFuture<List<ByteString>> hashes = CompletableFuture.completedFuture(List.of());
    for (int part = 0; part < WORKER_COUNT; part++) {
      IntStream indexes =
          IntStream.range(
              file.getChunkCount() * part / WORKER_COUNT,
              file.getChunkCount() * (part + 1) / WORKER_COUNT);
      hashes =
          hashes.thenCombine(
              workers.get(part).submit(() -> indexes.mapToObj(file::hashChunk).toList()),
              (first, second) -> Stream.concat(first.stream(), second.stream()).toList());
    }
    return hashes;
  }
}
