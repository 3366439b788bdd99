/** Connections, statements and errors of SQLite. */
@NullMarked
package io.syncline.pages.sqlite;

import org.jspecify.annotations.NullMarked;
