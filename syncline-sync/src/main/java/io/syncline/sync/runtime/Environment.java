package io.syncline.sync.runtime;

import io.syncline.core.time.Clock;
import io.syncline.storage.Replica;
import io.syncline.storage.merge.StorageExecutors;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/**
 * Everything that one node takes from outside: time, randomness, threads and the network. The
 * production implementation uses Netty; the simulator supplies a deterministic one.
 */
public interface Environment {
  Clock getClock();

  /** Returns the source of all randomness, keys included. Callable from the node's workers. */
  RandomGenerator getRandom();

  EventLoop getEventLoop();

  Transport getTransport();

  /**
   * Returns a new executor that runs blocking tasks off the event loop, one at a time and in
   * submission order. It holds no thread while idle, so it needs no closing.
   */
  Executor createSerialExecutor(String name);

  /** Returns a new serial executor whose results are delivered on the event loop. */
  default Worker createWorker(String name) {
    return new Worker(createSerialExecutor(name), getEventLoop());
  }

  /** Returns the threads for one replica's merges and checkpoints. */
  default StorageExecutors createStorageExecutors() {
    return StorageExecutors.PARALLEL.withCheckpointExecutor(createSerialExecutor("checkpoint"));
  }

  /** Configures a replica that one of the node's workers has just opened. */
  default Replica configureReplica(Replica replica) {
    return replica.setExecutors(createStorageExecutors());
  }

  /**
   * Returns false if applications share a thread with the node, which a write pause would block.
   */
  default boolean supportsWritePause() {
    return true;
  }

  /** Returns empty if writes to the files in {@code directory} cannot be observed. */
  default Optional<FileWatch> watchFiles(Path directory, Runnable listener) {
    return Optional.empty();
  }
}
