import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;

/** Arguments: a site and statements. Runs them without auto-commit, and idles until stdin ends. */
public class IdleAfterStatements {
  public static void main(String[] arguments) throws Exception {
    try (Connection connection = DriverManager.getConnection("jdbc:syncline:" + arguments[0])) {
      connection.setAutoCommit(false);
      for (int index = 1; index < arguments.length; index++) {
        try (Statement statement = connection.createStatement()) {
          statement.execute(arguments[index]);
        }
      }
      System.out.println("idle");
      System.in.read();
    }
  }
}
