import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;

/**
 * One thread reads the table job while another updates the table setting through the same
 * connection. Arguments: the JDBC URL, and whether another connection commits after the query has
 * started. Prints the number of rounds in which the query returned wrong rows.
 */
public class ReadBesideWrite {
  private static final int ROUND_COUNT = 10;
  private static final int ROW_COUNT = 100_000;
  private static final String UPDATE_SQL = "UPDATE setting SET value = value + 1";

  public static void main(String[] arguments) throws Exception {
    int wrongRoundCount = 0;
    try (Connection shared = DriverManager.getConnection(arguments[0]);
        Connection other = DriverManager.getConnection(arguments[0])) {
      for (int round = 0; round < ROUND_COUNT; round++) {
        try (Statement query = shared.createStatement();
            ResultSet rows = query.executeQuery("SELECT id, price FROM job ORDER BY id")) {
          if (Boolean.parseBoolean(arguments[1])) {
            updateSetting(other);
          }
          CountDownLatch firstRow = new CountDownLatch(1);
          FutureTask<Integer> write =
              new FutureTask<>(
                  () -> {
                    firstRow.await();
                    return updateSetting(shared);
                  });
          new Thread(write).start();
          wrongRoundCount += hasExpectedRows(rows, firstRow) ? 0 : 1;
          write.get();
        }
      }
    }
    System.out.println("wrong_round_count=" + wrongRoundCount);
  }

  private static boolean hasExpectedRows(ResultSet rows, CountDownLatch firstRow)
      throws SQLException {
    long rowCount = 0;
    boolean isCorrect = true;
    while (rows.next()) {
      firstRow.countDown();
      long id = rows.getLong(1);
      String price = rows.getString(2);
      if ((id != ++rowCount || !"5".equals(price)) && isCorrect) {
        System.out.printf("row %d has id %d and price %s%n", rowCount, id, price);
        isCorrect = false;
      }
    }
    if (rowCount != ROW_COUNT) {
      System.out.printf("the query returned %d rows%n", rowCount);
    }
    return isCorrect && rowCount == ROW_COUNT;
  }

  private static int updateSetting(Connection connection) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      return statement.executeUpdate(UPDATE_SQL);
    }
  }
}
