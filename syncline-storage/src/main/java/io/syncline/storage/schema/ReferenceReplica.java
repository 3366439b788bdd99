package io.syncline.storage.schema;

import io.syncline.core.SynclineException;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Table;
import io.syncline.storage.capture.Outbox;
import io.syncline.storage.sqlite.Database;
import io.syncline.storage.sqlite.ReplicaFormat;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Another replica of the fleet, or a snapshot, from which a repair reads the replicated values. */
final class ReferenceReplica implements AutoCloseable {
  private final Database database;
  private final Catalog catalog;

  private ReferenceReplica(Database database, Catalog catalog) {
    this.database = database;
    this.catalog = catalog;
  }

  /** Returns a reference without tables, against which every local row is an edit. */
  static ReferenceReplica createEmpty() {
    return new ReferenceReplica(Database.createInMemory(), Catalog.EMPTY);
  }

  /** Opens one read snapshot of {@code file}, after checking that it can serve {@code site}. */
  static ReferenceReplica open(Path file, ReplicaSchema site) {
    Database database = Database.openReadOnly(file);
    try {
      database.executeScript("BEGIN");
      ReplicaFormat.checkFormat(database);
      ReplicaSchema schema = new ReplicaSchema(database, site.getSiteId(), site.getClock());
      int commonVersion = Math.min(schema.getVersion(), site.getVersion());
      if (schema.getSchemaHash(commonVersion) != site.getSchemaHash(commonVersion)) {
        throw new SynclineException(file + " belongs to another fleet; use a replica of this one");
      }
      if (new Outbox(database, site.getSiteId(), site.getClock()).getEditCount() > 0
          || !new SchemaInspection(database, schema.getCatalog()).getDrift().isEmpty()) {
        throw new SynclineException(
            file + " has unsent edits or schema drift; sync that site first");
      }
      return new ReferenceReplica(database, schema.getCatalog());
    } catch (RuntimeException e) {
      database.close();
      throw e;
    }
  }

  Database getDatabase() {
    return database;
  }

  /** Returns the reference's version of the table, live or dropped, or null if it is too old. */
  @Nullable Table findTable(int tableId) {
    return catalog.findTable(tableId);
  }

  @Override
  public void close() {
    database.close();
  }
}
