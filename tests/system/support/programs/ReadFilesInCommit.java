import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import org.sqlite.SQLiteCommitListener;
import org.sqlite.SQLiteConnection;

/**
 * Reads a file during a commit, which continues at the end of input. Arguments: the JDBC URL, the
 * file, the SQL that begins the transaction, and optionally its write.
 */
public class ReadFilesInCommit {
  public static void main(String[] arguments) throws Exception {
    try (Connection connection = DriverManager.getConnection(arguments[0])) {
      connection.createStatement().executeUpdate(arguments[2]);
      connection
          .createStatement()
          .execute(arguments.length > 3 ? arguments[3] : "INSERT INTO job VALUES (1)");
      connection
          .unwrap(SQLiteConnection.class)
          .addCommitListener(
              new SQLiteCommitListener() {
                @Override
                public void onCommit() {
                  try {
                    Files.readAllBytes(Path.of(arguments[1]));
                    System.out.println("ready");
                    System.in.readAllBytes();
                  } catch (IOException e) {
                    throw new UncheckedIOException(e);
                  }
                }

                @Override
                public void onRollback() {}
              });
      connection.createStatement().executeUpdate("COMMIT");
    }
  }
}
