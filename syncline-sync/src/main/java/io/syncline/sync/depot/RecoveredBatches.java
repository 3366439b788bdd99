package io.syncline.sync.depot;

import io.syncline.core.SynclineException;
import io.syncline.core.batch.Batch;
import io.syncline.core.batch.BatchHeader;
import io.syncline.core.codec.ByteSource;
import io.syncline.storage.log.StreamLog;
import io.syncline.sync.files.FileFailures;
import io.syncline.sync.protocol.SyncSettings;
import io.syncline.sync.site.Site;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.function.Function;

/**
 * Puts the unsent batches of a device's snapshot file into a depot's log, from which other sites
 * get them.
 */
public final class RecoveredBatches {
  private RecoveredBatches() {}

  /**
   * Appends the batch in each of {@code batchFiles} to a new stream of {@code site}, which may be
   * running. Blocks.
   */
  public static void appendBatches(Site site, List<Path> batchFiles) {
    if (!site.getIdentity().role().isDepot()) {
      throw new SynclineException(
          "the snapshot has unsent edits, which only a depot can pass on; recover a depot, or sync the snapshot's device and write it again");
    }
    OwnStreams streams =
        new OwnStreams(site.getCredentials(), new SecureRandom(), SyncSettings.DEFAULT);
    BatchChecker checker = new BatchChecker(site.getControlStore(), site.getClock());
    // A refusal of any batch, such as one of another partition, must precede the first append.
    List<BatchHeader> headers =
        batchFiles.stream()
            .map(
                file ->
                    readBatch(
                        file,
                        encoded ->
                            checker.checkBatch(
                                encoded, Batch.decode(encoded).header().siteId(), null)))
            .toList();
    try (StreamLog log = site.openLog()) {
      for (int index = 0; index < headers.size(); index++) {
        BatchHeader header = headers.get(index);
        readBatch(
            batchFiles.get(index),
            encoded ->
                log.callInTransaction(
                    () ->
                        streams.appendBatches(
                            log, List.of(new OwnStreams.CheckedBatch(header, encoded)))));
      }
    }
  }

  private static <T> T readBatch(Path file, Function<ByteSource, T> reader) {
    try (RandomAccessFile input = new RandomAccessFile(file.toFile(), "r")) {
      return reader.apply(
          ByteSource.of(input.length(), (offset, length) -> readRange(input, offset, length)));
    } catch (IOException e) {
      throw FileFailures.describeFailure("read", file, e);
    }
  }

  private static byte[] readRange(RandomAccessFile input, long offset, int length) {
    try {
      byte[] bytes = new byte[length];
      input.seek(offset);
      input.readFully(bytes);
      return bytes;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
