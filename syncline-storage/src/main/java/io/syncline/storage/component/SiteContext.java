package io.syncline.storage.component;

import io.syncline.core.migration.SchemaHistory;
import io.syncline.core.time.Clock;
import io.syncline.pages.sqlite.Database;

/** A replica as a component sees it. {@code history} reads through {@code database}. */
public record SiteContext(Database database, int siteId, Clock clock, SchemaHistory history) {}
