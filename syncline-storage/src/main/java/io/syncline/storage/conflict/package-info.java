/** Finds and lists the writes of this site that lost to a write whose author had not seen them. */
package io.syncline.storage.conflict;
