package io.syncline.jdbc.flyway;

import io.syncline.jdbc.SynclineDriver;
import org.flywaydb.core.internal.database.sqlite.SQLiteDatabaseType;

/** Makes Flyway treat a {@code jdbc:syncline:} URL as SQLite, to migrate {@code local_*} tables. */
public final class SynclineDatabaseType extends SQLiteDatabaseType {
  @Override
  public boolean handlesJDBCUrl(String url) {
    return new SynclineDriver().acceptsURL(url);
  }

  @Override
  public String getDriverClass(String url, ClassLoader classLoader) {
    return SynclineDriver.class.getName();
  }
}
