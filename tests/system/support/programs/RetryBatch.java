import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;

/** Inserts one payment by a batch that times out once. The argument is the JDBC URL. */
public class RetryBatch {
  public static void main(String[] arguments) throws Exception {
    try (Connection connection = DriverManager.getConnection(arguments[0]);
        Connection lockHolder = DriverManager.getConnection(arguments[0]);
        PreparedStatement insert =
            connection.prepareStatement("INSERT INTO payment(amount) VALUES (?)")) {
      connection.setAutoCommit(false);
      insert.setQueryTimeout(1);
      lockHolder.createStatement().execute("BEGIN IMMEDIATE");
      for (int attempt = 1; attempt <= 2; attempt++) {
        try {
          insert.setInt(1, 500);
          insert.addBatch();
          System.out.println("entry_count=" + insert.executeBatch().length);
          connection.commit();
          return;
        } catch (SQLException timeout) {
          connection.rollback();
          lockHolder.createStatement().execute("ROLLBACK");
        }
      }
    }
  }
}
