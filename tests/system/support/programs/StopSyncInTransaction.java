import io.syncline.jdbc.Syncline;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * Arguments: the site directory, whether the transaction is open during stopSync, and the timeout
 * in seconds.
 */
public class StopSyncInTransaction {
  public static void main(String[] arguments) throws Exception {
    ExecutorService executor = Executors.newCachedThreadPool();
    CountDownLatch stopping = new CountDownLatch(1);
    Syncline site = Syncline.open(Path.of(arguments[0]));
    Future<?> stop =
        executor.submit(
            () -> {
              try (Connection connection = site.openConnection()) {
                connection.setAutoCommit(false);
                connection.createStatement().executeQuery("SELECT * FROM job").close();
                site.startSync();
                Thread.sleep(5_000);
                if (!Boolean.parseBoolean(arguments[1])) {
                  connection.commit();
                }
                stopping.countDown();
                site.stopSync();
              }
              return null;
            });
    stopping.await();
    Thread.sleep(1_000);
    Future<?> open =
        executor.submit(
            () ->
                DriverManager.getConnection(
                    "jdbc:syncline:" + arguments[0] + "?sync=true&busyTimeout=1000"));
    System.out.println("stopSync=" + awaitOutcome(stop, Long.parseLong(arguments[2])));
    System.out.println("getConnection=" + awaitOutcome(open, 5));
    Runtime.getRuntime().halt(0);
  }

  private static String awaitOutcome(Future<?> call, long timeoutSeconds) throws Exception {
    try {
      call.get(timeoutSeconds, TimeUnit.SECONDS);
      return "returned";
    } catch (TimeoutException timeout) {
      return "blocked";
    }
  }
}
