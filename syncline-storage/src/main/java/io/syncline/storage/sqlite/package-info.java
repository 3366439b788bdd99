/** SQLite connections, statements and files, with unchecked errors. */
package io.syncline.storage.sqlite;
