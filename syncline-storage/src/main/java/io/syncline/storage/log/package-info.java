/**
 * The stream log in {@code log.db}: the signed, hash-chained ranges that a site has received or
 * appended. It is the durable copy of everything that {@code data.db} merges.
 */
package io.syncline.storage.log;
