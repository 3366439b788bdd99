import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import org.sqlite.Function;

/**
 * Reads the site's files that the arguments name while a statement runs. At the end of input, that
 * statement writes a BLOB. Arguments: the site's directory, the BLOB's byte count, file names.
 */
public class ReadFilesInStatement {
  public static void main(String[] arguments) throws Exception {
    try (Connection connection = DriverManager.getConnection("jdbc:syncline:" + arguments[0]);
        Statement statement = connection.createStatement()) {
      Function.create(
          connection,
          "read_files",
          new Function() {
            @Override
            protected void xFunc() throws SQLException {
              try {
                for (int index = 2; index < arguments.length; index++) {
                  Files.readAllBytes(Path.of(arguments[0], arguments[index]));
                }
                System.out.println("ready");
                System.in.readAllBytes();
              } catch (IOException e) {
                throw new SQLException(e);
              }
              result(Integer.parseInt(arguments[1]));
            }
          });
      statement.execute("CREATE TABLE local_photo(content)");
      statement.execute("INSERT INTO local_photo SELECT randomblob(read_files())");
    }
  }
}
