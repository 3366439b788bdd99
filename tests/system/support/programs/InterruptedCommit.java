import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** Arguments: the site directory, and whether to cancel the task before it commits. */
public class InterruptedCommit {
  public static void main(String[] arguments) throws Exception {
    CountDownLatch inserted = new CountDownLatch(1);
    Semaphore commitPermit = new Semaphore(0);
    ExecutorService executor = Executors.newSingleThreadExecutor();
    try (Connection connection = DriverManager.getConnection("jdbc:syncline:" + arguments[0])) {
      connection.setAutoCommit(false);
      Future<?> task =
          executor.submit(
              () -> {
                try (Statement statement = connection.createStatement()) {
                  statement.executeUpdate("INSERT INTO payment(amount) VALUES (500)");
                  inserted.countDown();
                  commitPermit.acquireUninterruptibly();
                  connection.commit();
                  System.out.println("outcome=committed");
                } catch (SQLException failure) {
                  connection.rollback();
                  System.out.println("outcome=rolled back");
                  System.out.println("failure=" + failure);
                }
                return null;
              });
      inserted.await();
      if (Boolean.parseBoolean(arguments[1])) {
        task.cancel(true);
      }
      commitPermit.release();
      executor.shutdown();
      executor.awaitTermination(60, TimeUnit.SECONDS);
    }
  }
}
