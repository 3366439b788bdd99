package io.syncline.jdbc;

import static io.syncline.jdbc.TestFleet.executeSql;
import static io.syncline.jdbc.TestFleet.queryColumn;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.zaxxer.hikari.HikariDataSource;
import jakarta.persistence.Entity;
import jakarta.persistence.GeneratedValue;
import jakarta.persistence.GenerationType;
import jakarta.persistence.Id;
import jakarta.persistence.PersistenceException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import javax.sql.DataSource;
import org.flywaydb.core.Flyway;
import org.hibernate.SessionFactory;
import org.hibernate.annotations.DynamicUpdate;
import org.hibernate.cfg.Configuration;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.springframework.boot.autoconfigure.jdbc.DataSourceAutoConfiguration;
import org.springframework.boot.builder.SpringApplicationBuilder;
import org.springframework.context.ConfigurableApplicationContext;

@Timeout(120)
class FrameworkTest extends FleetTestBase {
  /** The mapping that the application guide recommends. */
  @Entity(name = "work_order")
  @DynamicUpdate
  static class WorkOrder {
    @Id
    @GeneratedValue(strategy = GenerationType.IDENTITY)
    Long id;

    String title = "pump";
    String state = "open";
    int hours;
  }

  @Test
  void startsSpringBootWithOnlyTheUrl() throws SQLException {
    try (ConfigurableApplicationContext context =
            new SpringApplicationBuilder(DataSourceAutoConfiguration.class)
                .properties(
                    "spring.datasource.url=" + url,
                    "spring.main.banner-mode=off",
                    "logging.level.root=error")
                .run();
        Connection connection = context.getBean(DataSource.class).getConnection()) {
      assertThat(queryColumn(connection, "SELECT schema_version FROM syncline_status"))
          .containsExactly("1");
    }
  }

  @Test
  void migratesLocalTableWithFlyway() throws Exception {
    Path scripts = Files.createDirectory(root.resolve("flyway"));
    Files.writeString(scripts.resolve("V2__note.sql"), "CREATE TABLE local_note AS SELECT 7 AS x;");
    Flyway.configure()
        .dataSource(url, null, null)
        .locations("filesystem:" + scripts)
        .table("local_flyway_history")
        .baselineOnMigrate(true)
        .load()
        .migrate();

    try (Connection connection = DriverManager.getConnection(url)) {
      assertThat(TestFleet.queryColumn(connection, "SELECT x FROM local_note"))
          .containsExactly("7");
    }
  }

  /**
   * drizzle-kit parses each view with this pattern, and Sequelize reads each index column's name.
   */
  @Test
  void hasSchemaThatToolsCanIntrospect() throws SQLException {
    try (Connection connection = DriverManager.getConnection(url)) {
      assertThat(
              TestFleet.queryColumn(
                  connection, "SELECT sql FROM sqlite_schema WHERE type = 'view'"))
          .isNotEmpty()
          .allMatch(sql -> sql.matches("CREATE VIEW \\w+ AS\\s+SELECT.+"));
      assertThat(
              TestFleet.queryColumn(
                  connection,
                  "SELECT term.name FROM sqlite_schema AS s, pragma_index_info(s.name) AS term"))
          .contains("title")
          .doesNotContainNull();
    }
  }

  @Test
  void serializesReadModifyWriteUnderHikari() throws Exception {
    ExecutorService threads = Executors.newFixedThreadPool(4);
    try (HikariDataSource pool = createPool(url + "?sync=false")) {
      try (Connection connection = pool.getConnection()) {
        executeSql(connection, INSERT);
        connection.commit();
      }
      Callable<Boolean> increment =
          () -> {
            try (Connection connection = pool.getConnection()) {
              int hours =
                  Integer.parseInt(queryColumn(connection, "SELECT hours FROM work_order").get(0));
              executeSql(connection, "UPDATE work_order SET hours = " + (hours + 1));
              connection.commit();
              return true;
            }
          };
      for (Future<Boolean> result : threads.invokeAll(Collections.nCopies(100, increment))) {
        assertThat(result.get()).isTrue();
      }
      try (Connection connection = pool.getConnection()) {
        assertThat(queryColumn(connection, "SELECT hours FROM work_order")).containsExactly("100");
      }
    } finally {
      threads.shutdown();
    }
  }

  @Test
  @Tag("full")
  void mergesConcurrentEditsMadeThroughHibernate() throws Exception {
    Path firstDirectory = fleet.joinDevice("first");
    Path secondDirectory = fleet.joinDevice("second");
    try (Syncline firstSite = Syncline.open(firstDirectory);
        Syncline secondSite = Syncline.open(secondDirectory);
        HikariDataSource firstPool =
            createPool("jdbc:syncline:" + firstDirectory + "?schemaVersion=1");
        HikariDataSource secondPool = createPool("jdbc:syncline:" + secondDirectory);
        SessionFactory first = createSessionFactory(firstPool);
        SessionFactory second = createSessionFactory(secondPool)) {
      WorkOrder order = new WorkOrder();
      first.inTransaction(session -> session.persist(order));
      assertThat(order.id).isGreaterThan(Integer.MAX_VALUE);
      assertThatThrownBy(() -> first.inTransaction(session -> session.persist(new WorkOrder())))
          .isInstanceOf(PersistenceException.class)
          .hasMessageContaining("UNIQUE constraint failed");
      syncInOrder(firstSite, secondSite);

      first.inTransaction(session -> session.find(WorkOrder.class, order.id).hours = 3);
      second.inTransaction(session -> session.find(WorkOrder.class, order.id).state = "done");
      syncInOrder(firstSite, secondSite, firstSite);
      for (SessionFactory factory : List.of(first, second)) {
        WorkOrder merged =
            factory.fromTransaction(session -> session.find(WorkOrder.class, order.id));
        assertThat(List.<Object>of(merged.title, merged.state, merged.hours))
            .containsExactly("pump", "done", 3);
      }

      second.inTransaction(session -> session.remove(session.find(WorkOrder.class, order.id)));
      syncInOrder(secondSite, firstSite);
      first.inTransaction(session -> assertThat(session.find(WorkOrder.class, order.id)).isNull());
    }
  }

  private static void syncInOrder(Syncline... sites) {
    for (Syncline site : sites) {
      site.syncOnce().join();
    }
  }

  private static HikariDataSource createPool(String jdbcUrl) {
    HikariDataSource pool = new HikariDataSource();
    pool.setJdbcUrl(jdbcUrl);
    pool.setMaximumPoolSize(4);
    pool.setAutoCommit(false);
    return pool;
  }

  private static SessionFactory createSessionFactory(HikariDataSource pool) {
    Configuration configuration = new Configuration().addAnnotatedClass(WorkOrder.class);
    configuration.getProperties().put("jakarta.persistence.nonJtaDataSource", pool);
    return configuration.buildSessionFactory();
  }
}
