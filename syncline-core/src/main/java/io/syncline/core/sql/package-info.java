/** A tokenizer for SQLite's SQL, and parsers for the parts of statements that Syncline reads. */
package io.syncline.core.sql;
