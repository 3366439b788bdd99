package io.syncline.storage.schema;

/**
 * An INSERT, UPDATE or DELETE of a migration file, which only headquarters runs.
 *
 * @param position the number of the migration's DDL statements that run before it
 * @param line its line in the file
 */
public record DataStatement(int position, int line, String sql) {}
