import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;

/**
 * Arguments: the site directory, then steps, each SQL or a JDBC call. Prints INDEX=ok or INDEX=the
 * error.
 */
public class RunStatements {
  public static void main(String[] arguments) throws Exception {
    try (Connection connection = DriverManager.getConnection("jdbc:syncline:" + arguments[0])) {
      for (int index = 1; index < arguments.length; index++) {
        try (Statement statement = connection.createStatement()) {
          switch (arguments[index]) {
            case "setAutoCommit(false)" -> connection.setAutoCommit(false);
            case "commit()" -> connection.commit();
            case "rollback()" -> connection.rollback();
            default -> statement.execute(arguments[index]);
          }
          System.out.println(index + "=ok");
        } catch (SQLException failure) {
          System.out.println(index + "=" + failure.getMessage());
        }
      }
    }
  }
}
