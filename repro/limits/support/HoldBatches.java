import io.syncline.core.batch.*;
import io.syncline.core.codec.ByteSource;
import io.syncline.core.row.*;
import io.syncline.core.schema.*;
import io.syncline.core.time.Clock;
import io.syncline.core.value.Value;
import io.syncline.storage.Replica;
import java.io.ByteArrayOutputStream;
import java.nio.file.Path;
import java.util.*;

/**
 * Arguments: the author's data.db, a pinned site's data.db, and a batch count. Gives the pinned
 * site that many batches, which each insert one row into the table visit of schema version 2.
 */
public class HoldBatches {
  public static void main(String[] arguments) {
    try (Replica author = Replica.open(Path.of(arguments[0]), Clock.SYSTEM);
        Replica pinned = Replica.open(Path.of(arguments[1]), Clock.SYSTEM)) {
      Catalog catalog = author.getSchema().getCatalog();
      Table table = catalog.findLiveTable("visit").orElseThrow();
      long schemaHash = author.getSchema().getSchemaHash(2);
      long startClock = Timestamp.toClock(System.currentTimeMillis());
      int batchCount = Integer.parseInt(arguments[2]);
      List<Batch> batches = new ArrayList<>();
      ChainHead head = ChainHead.EMPTY;
      for (int index = 1; index <= batchCount; index++) {
        ByteArrayOutputStream body = new ByteArrayOutputStream();
        BatchBuilder builder = new BatchBuilder(catalog, 2, body::writeBytes);
        RowKey key = RowKey.of(table, List.of(Value.ofInteger(index)));
        Timestamp time = new Timestamp(startClock + index, author.getSiteId());
        builder.addEdit(table.getId(), RowState.ofInsert(key, time, List.of()));
        Batch batch =
            builder.buildBatch(
                author.getSiteId(), head, schemaHash, () -> ByteSource.of(body.toByteArray()));
        batches.add(batch);
        head = batch.toChainHead();
        if (batches.size() == 10_000 || index == batchCount) {
          pinned.mergeBatches(batches, Map.of());
          batches.clear();
        }
      }
    }
  }
}
