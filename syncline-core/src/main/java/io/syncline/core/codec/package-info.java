/** Byte readers, writers and hashes. Invalid input raises {@link MalformedDataException}. */
package io.syncline.core.codec;
