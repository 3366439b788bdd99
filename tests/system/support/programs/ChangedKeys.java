import io.syncline.jdbc.ChangeSet;
import io.syncline.jdbc.SiteListener;
import io.syncline.jdbc.Syncline;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Syncs the site in the first argument once, and prints the keys that onChange lists for
 * work_order.
 */
public class ChangedKeys {
  public static void main(String[] arguments) throws Exception {
    CompletableFuture<String> keys = new CompletableFuture<>();
    try (Syncline site = Syncline.open(Path.of(arguments[0]))) {
      site.addListener(
          new SiteListener() {
            @Override
            public void onChange(ChangeSet changes) {
              keys.complete(
                  changes.findKeys("work_order").map(Object::toString).orElse("unlisted"));
            }
          });
      site.syncOnce().get();
      System.out.println("keys=" + keys.get(60, TimeUnit.SECONDS));
    }
  }
}
