/**
 * Plans sorted edits of SQLite's B-trees as new page images, and plans again only what a concurrent
 * commit has invalidated. The layouts are those of SQLite's documented database file format.
 */
package io.syncline.pages.btree;
