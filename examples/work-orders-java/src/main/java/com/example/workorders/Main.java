package com.example.workorders;

import io.syncline.core.SynclineException;
import io.syncline.jdbc.ChangeSet;
import io.syncline.jdbc.SiteListener;
import io.syncline.jdbc.Syncline;
import io.syncline.sync.device.SyncResult;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.concurrent.CompletionException;

/** A work-order application that embeds Syncline. Every command but sync and watch is offline. */
public final class Main {
  private static final int SCHEMA_VERSION = 1;
  private static final String USAGE =
      "usage: work-orders SITE_DIRECTORY add TITLE | log ID MINUTES | close ID | list | sync | watch";

  private Main() {}

  public static void main(String[] arguments) throws InterruptedException {
    if (arguments.length < 2) {
      exitWithError(USAGE);
    }
    String url = "jdbc:syncline:" + arguments[0] + "?schemaVersion=" + SCHEMA_VERSION;
    try (Connection connection = DriverManager.getConnection(url);
        Syncline site = Syncline.open(Path.of(arguments[0]))) {
      runCommand(site, new WorkOrders(connection), arguments);
    } catch (NumberFormatException e) {
      exitWithError(USAGE);
    } catch (SQLException | SynclineException e) {
      exitWithError(e.getMessage());
    } catch (CompletionException e) {
      exitWithError(e.getCause().getMessage());
    }
  }

  private static void runCommand(Syncline site, WorkOrders orders, String[] arguments)
      throws SQLException, InterruptedException {
    switch (arguments[1] + "/" + (arguments.length - 2)) {
      case "add/1" -> System.out.println(orders.addOrder(arguments[2]));
      case "log/2" -> orders.logTime(Long.parseLong(arguments[2]), Integer.parseInt(arguments[3]));
      case "close/1" -> orders.closeOrder(Long.parseLong(arguments[2]));
      case "list/0" -> printOrders(site, orders);
      case "sync/0" -> printResult(site.syncOnce().join());
      case "watch/0" -> watchChanges(site);
      default -> exitWithError(USAGE);
    }
  }

  private static void printOrders(Syncline site, WorkOrders orders) throws SQLException {
    for (WorkOrders.Summary order : orders.listOrders()) {
      System.out.println(
          order.id() + " " + order.state() + " " + order.minutes() + " " + order.title());
    }
    System.out.println("unsent edits: " + site.getStatus().pendingEditCount());
  }

  private static void printResult(SyncResult result) {
    System.out.printf(
        "synced with %s: pushed %d, pulled %d%n",
        result.depotName(), result.pushedEditCount(), result.pulledEditCount());
  }

  private static void watchChanges(Syncline site) throws InterruptedException {
    site.addListener(
        new SiteListener() {
          @Override
          public void onChange(ChangeSet changes) {
            for (String table : changes.getTableNames()) {
              String keys = changes.findKeys(table).map(Object::toString).orElse("many rows");
              System.out.println(table + " changed: " + keys);
            }
          }
        });
    site.startSync();
    Thread.sleep(Long.MAX_VALUE);
  }

  private static void exitWithError(String message) {
    System.err.println(message);
    System.exit(1);
  }
}
