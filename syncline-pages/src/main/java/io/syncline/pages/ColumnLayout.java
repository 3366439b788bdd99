package io.syncline.pages;

import io.syncline.core.schema.Affinity;
import io.syncline.core.value.Value.StorageClass;
import org.jspecify.annotations.Nullable;

/**
 * How one column is stored.
 *
 * @param strictClass the only storage class that a STRICT table accepts, or null for any
 * @param defaultSql the DEFAULT clause's operand as written
 */
record ColumnLayout(
    String name,
    Affinity affinity,
    boolean isNotNull,
    @Nullable StorageClass strictClass,
    boolean isGenerated,
    boolean isStored,
    String defaultSql) {}
