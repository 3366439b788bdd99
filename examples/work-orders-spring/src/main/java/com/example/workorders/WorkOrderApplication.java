package com.example.workorders;

import io.syncline.jdbc.Syncline;
import java.nio.file.Path;
import org.springframework.beans.factory.annotation.Value;
import org.springframework.boot.ApplicationRunner;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.SpringBootApplication;
import org.springframework.context.annotation.Bean;
import org.springframework.jdbc.core.simple.JdbcClient;
import org.springframework.jdbc.support.GeneratedKeyHolder;
import org.springframework.jdbc.support.KeyHolder;
import org.springframework.transaction.support.TransactionTemplate;

/** Usage: {@code --site=DIR TITLE...}. Adds a work order for each title, and prints its id. */
@SpringBootApplication
public class WorkOrderApplication {
  public static void main(String[] arguments) {
    SpringApplication.run(WorkOrderApplication.class, arguments).close();
  }

  @Bean
  ApplicationRunner createRunner(
      JdbcClient database, TransactionTemplate transactions, @Value("${site}") String directory) {
    return arguments -> {
      for (String title : arguments.getNonOptionArgs()) {
        Long id = transactions.execute(status -> addWorkOrder(database, title));
        System.out.println(id);
      }
      // sync=true sends edits in the background. A program that exits at once waits for a round.
      try (Syncline site = Syncline.open(Path.of(directory))) {
        site.syncOnce().get();
      }
    };
  }

  private static Long addWorkOrder(JdbcClient database, String title) {
    KeyHolder key = new GeneratedKeyHolder();
    database.sql("INSERT INTO work_order(title) VALUES (?)").param(title).update(key);
    Long id = key.getKeyAs(Long.class);
    database.sql("INSERT INTO local_recent_order VALUES (?)").param(id).update();
    return id;
  }
}
