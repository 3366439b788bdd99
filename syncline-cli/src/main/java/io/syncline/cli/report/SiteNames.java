package io.syncline.cli.report;

import io.syncline.core.SynclineException;
import io.syncline.core.migration.Migration;
import io.syncline.sync.site.Site;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Translates between the ids and the names of the sites that a site knows. */
public final class SiteNames {
  private final Site site;
  private final Map<Integer, String> namesById = new HashMap<>();

  public SiteNames(Site site) {
    this.site = site;
  }

  /** Returns the name, or {@code #siteId} if the site's enrollment has not arrived. */
  public String getName(int siteId) {
    return namesById.computeIfAbsent(
        Migration.getReportedSiteId(siteId),
        id -> site.getControlStore().findSiteName(id).orElse("#" + id));
  }

  /** Returns the id of each site that has had {@code name}, and fails if there is none. */
  public List<Integer> listSiteIds(String name) {
    List<Integer> siteIds = site.getControlStore().listSiteIds(name);
    if (siteIds.isEmpty()) {
      throw new SynclineException("no site is named '" + name + "'; 'fleet' lists the sites");
    }
    return siteIds;
  }
}
