import java.sql.*;
import java.util.concurrent.*;

/**
 * Cancels a DELETE that waits for the write lock, and releases the lock one second later. Argument:
 * a JDBC URL.
 */
public class CancelWrite {
  public static void main(String[] arguments) throws Exception {
    try (Connection holder = DriverManager.getConnection(arguments[0]);
        Connection connection = DriverManager.getConnection(arguments[0]);
        Statement lock = holder.createStatement();
        PreparedStatement delete = connection.prepareStatement("DELETE FROM job")) {
      lock.execute("BEGIN IMMEDIATE");
      FutureTask<Integer> task = new FutureTask<>(delete::executeUpdate);
      new Thread(task).start();
      Thread.sleep(1000);
      delete.cancel();
      Thread.sleep(1000);
      lock.execute("COMMIT");
      try {
        System.out.println("deleted_count=" + task.get());
      } catch (ExecutionException e) {
        System.out.println("error=" + e.getCause());
      }
    }
  }
}
