import io.syncline.core.batch.*;
import io.syncline.core.codec.ByteSource;
import io.syncline.core.row.*;
import io.syncline.core.schema.*;
import io.syncline.core.time.Clock;
import io.syncline.core.value.Value;
import io.syncline.storage.Replica;
import io.syncline.storage.log.StreamLog;
import io.syncline.sync.depot.OwnStream;
import io.syncline.sync.protocol.SyncSettings;
import io.syncline.sync.site.Site;
import java.io.ByteArrayOutputStream;
import java.nio.file.Path;
import java.util.*;

/**
 * Gives a stopped site batches of another, which each insert one row into the table visit.
 *
 * <p>{@code AUTHOR_DIR TARGET_DIR merge COUNT} merges that many. {@code AUTHOR_DIR TARGET_DIR log
 * KEY} logs one as the first entry of a stream whose id is the same in each call.
 */
public class WriteBatches {
  private final Catalog catalog;
  private final int siteId;
  private final int schemaVersion;
  private final long schemaHash;
  private final long startClock = Timestamp.toClock(System.currentTimeMillis());
  private ChainHead head = ChainHead.EMPTY;

  private WriteBatches(Site author) {
    try (Replica replica = author.openReplica()) {
      catalog = replica.getSchema().getCatalog();
      siteId = replica.getSiteId();
      schemaVersion = replica.getSchema().getVersion();
      schemaHash = replica.getSchema().getSchemaHash(schemaVersion);
    }
  }

  public static void main(String[] arguments) {
    try (Site author = Site.open(Path.of(arguments[0]), Clock.SYSTEM);
        Site target = Site.open(Path.of(arguments[1]), Clock.SYSTEM)) {
      WriteBatches writer = new WriteBatches(author);
      if (arguments[2].equals("merge")) {
        writer.mergeBatches(target, Integer.parseInt(arguments[3]));
        return;
      }
      try (StreamLog log = target.openLog()) {
        Batch batch = writer.createBatch(Integer.parseInt(arguments[3]));
        new OwnStream(author.getCredentials(), new Random(0), SyncSettings.DEFAULT)
            .appendBatches(log, List.of(batch.getEncoded()));
      }
    }
  }

  private void mergeBatches(Site target, int batchCount) {
    try (Replica replica = target.openReplica()) {
      List<Batch> batches = new ArrayList<>();
      for (int key = 1; key <= batchCount; key++) {
        batches.add(createBatch(key));
        if (batches.size() == 10_000 || key == batchCount) {
          replica.mergeBatches(batches, Map.of());
          batches.clear();
        }
      }
    }
  }

  private Batch createBatch(int key) {
    Table table = catalog.findLiveTable("visit").orElseThrow();
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    BatchBuilder builder = new BatchBuilder(catalog, schemaVersion, body::writeBytes);
    RowKey rowKey = RowKey.of(table, List.of(Value.ofInteger(key)));
    builder.addEdit(
        table.getId(),
        RowState.ofInsert(rowKey, new Timestamp(startClock + key, siteId), List.of()));
    Batch batch =
        builder.buildBatch(siteId, head, schemaHash, () -> ByteSource.of(body.toByteArray()));
    head = batch.toChainHead();
    return batch;
  }
}
