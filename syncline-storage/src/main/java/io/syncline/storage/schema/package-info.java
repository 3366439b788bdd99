/** Adopts a database, plans and applies migrations, and detects and repairs schema drift. */
package io.syncline.storage.schema;
