package io.syncline.core.migration;

import io.syncline.core.schema.Catalog;
import java.util.Optional;

/** The migrations that one site knows, and how many of them it has applied. */
public interface SchemaHistory {
  /** Returns the applied version. */
  int getVersion();

  /** Returns the catalog of the applied version. */
  Catalog getCatalog();

  /** Returns the newest known version, applied or not. */
  int getLatestVersion();

  Optional<Migration> findMigration(int version);
}
