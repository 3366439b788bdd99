import java.lang.management.ManagementFactory;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.concurrent.FutureTask;
import org.sqlite.Function;

/**
 * On the site {@code args[0]}, a function runs a query during {@code next()}. If {@code args[1]} is
 * true, another thread first starts a query on the same connection. Prints whether they deadlock.
 */
public final class QueryInFunction {
  public static void main(String[] args) throws Exception {
    Connection connection = DriverManager.getConnection("jdbc:syncline:" + args[0]);
    Statement otherStatement = connection.createStatement();
    Thread otherThread =
        new Thread(new FutureTask<>(() -> otherStatement.execute("SELECT count(*) FROM job")));
    Function.create(
        connection,
        "count_jobs",
        new Function() {
          @Override
          protected void xFunc() throws SQLException {
            if (value_int(0) == 2 && Boolean.parseBoolean(args[1])) {
              otherThread.start();
              while (otherThread.getState() != Thread.State.BLOCKED) {
                Thread.onSpinWait();
              }
            }
            try (Statement statement = connection.createStatement()) {
              result(statement.executeQuery("SELECT count(*) FROM job").getInt(1));
            }
          }
        });
    FutureTask<Integer> reader = new FutureTask<>(() -> sumCounts(connection));
    new Thread(reader).start();
    while (!reader.isDone()
        && ManagementFactory.getThreadMXBean().findDeadlockedThreads() == null) {
      Thread.sleep(10);
    }
    System.out.println("result=" + (reader.isDone() ? reader.get() : "deadlock"));
    Runtime.getRuntime().halt(0);
  }

  private static int sumCounts(Connection connection) throws SQLException {
    int sum = 0;
    try (Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery("SELECT count_jobs(id) FROM job")) {
      while (rows.next()) {
        sum += rows.getInt(1);
      }
    }
    return sum;
  }
}
