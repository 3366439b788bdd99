package io.syncline.storage.page.btree;

/** The rowids from {@code first} to {@code last}, inclusive. */
public record RowidRange(long first, long last) {}
