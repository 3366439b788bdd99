package io.syncline.pages;

import io.syncline.pages.btree.StreamTasks;
import io.syncline.pages.sort.SortSpace;

/**
 * What the tables of one {@link StreamTransaction} share.
 *
 * @param bufferSize the bytes that one task sorts on the heap
 */
record StreamContext(StreamTasks tasks, SortSpace space, int bufferSize) {}
