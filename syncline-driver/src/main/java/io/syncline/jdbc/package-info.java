/** The {@code jdbc:syncline:} driver and the embedding API, which starts at {@link Syncline}. */
package io.syncline.jdbc;
