/**
 * Reads pages of a live SQLite database and commits new page images to its WAL, beside stock
 * clients. Comments name the functions of SQLite's {@code wal.c} that each rule depends on.
 */
package io.syncline.pages.file;
