import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;

/**
 * Inserts job 3, reads the site's files that the arguments name, and commits at the end of input.
 */
public class ReadFilesInTransaction {
  public static void main(String[] arguments) throws Exception {
    try (Connection connection = DriverManager.getConnection("jdbc:syncline:" + arguments[0]);
        Statement statement = connection.createStatement()) {
      connection.setAutoCommit(false);
      statement.execute("INSERT INTO job VALUES (3, 'application')");
      for (int index = 1; index < arguments.length; index++) {
        Files.readAllBytes(Path.of(arguments[0], arguments[index]));
      }
      System.out.println("ready");
      System.in.readAllBytes();
      connection.commit();
      System.out.println("committed");
    }
  }
}
