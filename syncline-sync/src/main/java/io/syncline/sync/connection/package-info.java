/** Authorizes connections, and exchanges control records and votes over them. */
@NullMarked
package io.syncline.sync.connection;

import org.jspecify.annotations.NullMarked;
