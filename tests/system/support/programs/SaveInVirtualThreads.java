import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/**
 * Runs one transaction on each of more connections than there are carrier threads. Each sleeps
 * between its write and its commit. Arguments: the site directory, the method of {@link Executors}
 * that creates the threads, and the statement that begins each transaction.
 */
public class SaveInVirtualThreads {
  private static final int TIMEOUT_SECONDS = 120;

  public static void main(String[] args) throws Exception {
    ExecutorService executor = (ExecutorService) Executors.class.getMethod(args[1]).invoke(null);
    List<Connection> connections = new ArrayList<>();
    while (connections.size() < 3 * Runtime.getRuntime().availableProcessors()) {
      connections.add(DriverManager.getConnection("jdbc:syncline:" + args[0]));
    }
    List<Future<?>> results = new ArrayList<>();
    for (Connection connection : connections) {
      results.add(
          executor.submit(
              () -> {
                try (Statement statement = connection.createStatement()) {
                  statement.execute(args[2]);
                  statement.executeUpdate("UPDATE job SET revision = revision + 1");
                  Thread.sleep(200);
                  return statement.execute("COMMIT");
                }
              }));
    }
    executor.shutdown();
    boolean hasFinished = executor.awaitTermination(TIMEOUT_SECONDS, TimeUnit.SECONDS);
    System.out.println("has_finished=" + hasFinished);
    for (Future<?> result : results) {
      if (result.isDone()) {
        result.get();
      }
    }
    Runtime.getRuntime().halt(0);
  }
}
