import io.syncline.jdbc.Syncline;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.Connection;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Arguments: the site directory, libfaketime's timestamp file, the new clock offset, and the
 * timeout in seconds.
 */
public class StatusAfterClockStep {
  public static void main(String[] arguments) throws Exception {
    Syncline site = Syncline.open(Path.of(arguments[0]));
    Connection connection = site.openConnection();
    connection.setAutoCommit(false);
    connection.createStatement().executeUpdate("INSERT INTO job VALUES (1, 'new')");
    Path offsetFile = Files.writeString(Path.of(arguments[1] + ".tmp"), arguments[2]);
    Files.move(offsetFile, Path.of(arguments[1]), StandardCopyOption.ATOMIC_MOVE);
    Thread.sleep(4_000);
    CompletableFuture<String> outcome =
        CompletableFuture.supplyAsync(site::getStatus).thenApply(status -> "returned");
    System.out.println(
        "getStatus="
            + outcome
                .completeOnTimeout("blocked", Long.parseLong(arguments[3]), TimeUnit.SECONDS)
                .get());
    Runtime.getRuntime().halt(0);
  }
}
