/**
 * The page writer: turns row operations into B-tree edits of tables and indexes, and commits them
 * without SQL. Its entry point is {@link io.syncline.pages.PageWriter}.
 */
package io.syncline.pages;
