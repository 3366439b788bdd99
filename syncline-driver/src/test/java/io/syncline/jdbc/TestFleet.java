package io.syncline.jdbc;

import io.syncline.core.migration.Migration;
import io.syncline.core.time.Clock;
import io.syncline.planner.plan.MigrationPlanner;
import io.syncline.storage.Replica;
import io.syncline.sync.bootstrap.BootstrapOptions;
import io.syncline.sync.bootstrap.SiteBootstrapper;
import io.syncline.sync.control.CredentialsFile;
import io.syncline.sync.depot.DepotNode;
import io.syncline.sync.enrollment.EnrollmentRequest;
import io.syncline.sync.protocol.SyncSettings;
import io.syncline.sync.runtime.Address;
import io.syncline.sync.runtime.Environment;
import io.syncline.sync.runtime.Futures;
import io.syncline.sync.security.Role;
import io.syncline.sync.site.Headquarters;
import io.syncline.sync.site.Site;
import io.syncline.sync.transport.NettyRuntime;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;

/** Headquarters with a work-order schema, which serves on loopback once a device joins. */
final class TestFleet implements AutoCloseable {
  private static final String SCHEMA =
      """
      CREATE TABLE work_order(id INTEGER PRIMARY KEY, title TEXT NOT NULL UNIQUE,
        state TEXT NOT NULL DEFAULT 'open', hours INTEGER NOT NULL DEFAULT 0);
      CREATE TABLE part(code TEXT PRIMARY KEY NOT NULL, work_order_id INTEGER REFERENCES work_order)""";

  private final Path root;
  private final NettyRuntime runtime = new NettyRuntime(1);
  private final Site site;
  private DepotNode depot;

  TestFleet(Path root) {
    this(root, SCHEMA);
  }

  TestFleet(Path root, String schema) {
    this.root = root;
    site =
        Headquarters.createFleet(root.resolve("hq"), "hq", null, Clock.SYSTEM, new SecureRandom());
    publishMigration(schema);
  }

  Path getHeadquartersDirectory() {
    return site.getDirectory();
  }

  void publishMigration(String sql) {
    try (Replica replica = site.openReplica()) {
      Migration migration =
          MigrationPlanner.planNext(replica.getSchema().getMigrations(), sql, Clock.SYSTEM)
              .migration();
      Futures.awaitResult(new Headquarters(createEnvironment(), site).publishMigration(migration));
      site.installMigrations(replica);
      replica.getSchema().applyPendingMigrations();
    }
  }

  /** Returns the directory of a new device. */
  Path joinDevice(String name) {
    if (depot == null) {
      Address address = new Address("127.0.0.1", 0);
      depot =
          Futures.awaitResult(
              DepotNode.start(createEnvironment(), site, SyncSettings.DEFAULT, address, null));
    }
    List<CredentialsFile> credentials =
        Futures.awaitResult(
            new Headquarters(createEnvironment(), site)
                .enrollSites(
                    List.of(new EnrollmentRequest(name, Role.DEVICE)),
                    List.of(depot.getAddress())));
    Path directory = root.resolve(name);
    Futures.awaitResult(
            SiteBootstrapper.bootstrapSite(
                createEnvironment(), directory, credentials.get(0), BootstrapOptions.DEFAULT))
        .close();
    return directory;
  }

  static void executeSql(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  static List<String> queryColumn(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      return readColumn(statement.executeQuery(sql));
    }
  }

  static List<String> readColumn(ResultSet rows) throws SQLException {
    List<String> values = new ArrayList<>();
    while (rows.next()) {
      values.add(rows.getString(1));
    }
    return values;
  }

  private Environment createEnvironment() {
    return runtime.createEnvironment(Clock.SYSTEM);
  }

  @Override
  public void close() {
    stopDepot();
    runtime.close();
    site.close();
  }

  void stopDepot() {
    if (depot != null) {
      depot.close();
      depot = null;
    }
  }
}
