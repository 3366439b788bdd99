import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Arguments: the site directory, an insert with one parameter, and the JDBC method under test.
 * Prints result=the update counts, the generated keys or the error.
 */
public class RunKeyedInsert {
  public static void main(String[] arguments) throws Exception {
    String sql = arguments[1];
    try (Connection connection = DriverManager.getConnection("jdbc:syncline:" + arguments[0])) {
      Object result;
      try {
        result =
            switch (arguments[2]) {
              case "closeOnCompletion" -> runBatch(connection, sql, true);
              case "executeBatch" -> runBatch(connection, sql, false);
              case "executeQuery" -> readKeys(connection, sql, true);
              case "executeUpdate" -> readKeys(connection, sql, false);
              default -> throw new IllegalArgumentException("unknown method=" + arguments[2]);
            };
      } catch (SQLException failure) {
        result = failure.getMessage();
      }
      System.out.println("result=" + result);
    }
  }

  private static String runBatch(Connection connection, String sql, boolean closesOnCompletion)
      throws SQLException {
    try (PreparedStatement insert = connection.prepareStatement(sql)) {
      if (closesOnCompletion) {
        insert.closeOnCompletion();
      }
      for (String code : List.of("P-1", "P-2")) {
        insert.setString(1, code);
        insert.addBatch();
      }
      return Arrays.toString(insert.executeBatch());
    }
  }

  private static List<Object> readKeys(Connection connection, String sql, boolean isQuery)
      throws SQLException {
    try (PreparedStatement insert =
        connection.prepareStatement(sql, Statement.RETURN_GENERATED_KEYS)) {
      insert.setString(1, "P-1");
      if (isQuery) {
        insert.executeQuery().close();
      } else {
        insert.executeUpdate();
      }
      List<Object> keys = new ArrayList<>();
      for (ResultSet rows = insert.getGeneratedKeys(); rows.next(); ) {
        keys.add(rows.getObject(1));
      }
      return keys;
    }
  }
}
