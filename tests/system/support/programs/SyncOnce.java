import io.syncline.jdbc.Syncline;
import java.nio.file.Path;
import java.util.concurrent.ExecutionException;

/**
 * Arguments: the site's directory, and whether to call startSync() first. Prints the outcome of
 * syncOnce().
 */
public class SyncOnce {
  public static void main(String[] arguments) throws Exception {
    try (Syncline site = Syncline.open(Path.of(arguments[0]))) {
      if (Boolean.parseBoolean(arguments[1])) {
        site.startSync();
      }
      String problem = site.syncOnce().get().pullProblem();
      System.out.println(problem == null ? "complete" : "incomplete: " + problem);
    } catch (ExecutionException e) {
      System.out.println("failed: " + e.getCause().getMessage());
    }
  }
}
