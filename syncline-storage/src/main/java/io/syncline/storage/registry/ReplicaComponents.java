package io.syncline.storage.registry;

import io.syncline.core.schema.Table;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.batch.LateEditComponent;
import io.syncline.storage.component.ComponentTable;
import io.syncline.storage.component.MergeObserver;
import io.syncline.storage.component.MergeScope;
import io.syncline.storage.component.ReplicaComponent;
import io.syncline.storage.component.ResetCause;
import io.syncline.storage.component.SiteContext;
import io.syncline.storage.conflict.ConflictComponent;
import io.syncline.storage.feed.FeedComponent;
import java.util.List;
import java.util.stream.Stream;

/** The components of every replica. A new feature adds its package, and one entry here. */
public final class ReplicaComponents {
  public static final List<ReplicaComponent> ALL =
      List.of(new LateEditComponent(), new ConflictComponent(), new FeedComponent());

  private ReplicaComponents() {}

  public static List<ComponentTable> listTables() {
    return ALL.stream().flatMap(component -> component.getTables().stream()).toList();
  }

  /** Returns {@code otherNames}, and the names of the components' tables with {@code policy}. */
  public static List<String> listTableNames(ComponentTable.Policy policy, String... otherNames) {
    return Stream.concat(
            Stream.of(otherNames),
            listTables().stream()
                .filter(table -> table.hasPolicy(policy))
                .map(ComponentTable::name))
        .toList();
  }

  /** Removes the site's own state of every component, in the transaction of {@code snapshot}. */
  public static void clearSiteState(Database snapshot) {
    listTableNames(ComponentTable.Policy.OMITTED_FROM_SNAPSHOT)
        .forEach(name -> snapshot.execute("DELETE FROM " + name));
    ALL.forEach(component -> component.clearSiteState(snapshot));
  }

  public static void recordReset(SiteContext site, List<Table> tables, ResetCause cause) {
    ALL.forEach(component -> component.recordReset(site, tables, cause));
  }

  public static void finishRecovery(SiteContext site) {
    ALL.forEach(component -> component.finishRecovery(site));
  }

  /** Returns one observer for all components. */
  public static MergeObserver createObserver(MergeScope scope) {
    return new CompositeObserver(
        ALL.stream().flatMap(component -> component.createObserver(scope).stream()).toList());
  }
}
