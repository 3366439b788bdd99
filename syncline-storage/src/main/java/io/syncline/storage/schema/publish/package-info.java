/** Adopts a database, and runs new migration files at headquarters. */
@NullMarked
package io.syncline.storage.schema.publish;

import org.jspecify.annotations.NullMarked;
