/** The catalog of permanent table and column ids, migrations, and the rules for SQL expressions. */
package io.syncline.core.schema;
