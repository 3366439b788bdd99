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
import java.nio.file.Path;
import java.sql.Connection;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.hibernate.SessionFactory;
import org.hibernate.annotations.DynamicUpdate;
import org.hibernate.cfg.Configuration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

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
