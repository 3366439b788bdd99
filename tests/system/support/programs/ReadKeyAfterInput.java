import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;

/**
 * Arguments: the site directory and an insert. Prints its update count, waits for the end of
 * standard input, and prints the generated key.
 */
public class ReadKeyAfterInput {
  public static void main(String[] arguments) throws Exception {
    try (Connection connection = DriverManager.getConnection("jdbc:syncline:" + arguments[0]);
        PreparedStatement insert = connection.prepareStatement(arguments[1])) {
      System.out.println(insert.executeUpdate());
      System.in.readAllBytes();
      ResultSet keys = insert.getGeneratedKeys();
      System.out.println(keys.next() ? keys.getString(1) : "none");
    }
  }
}
