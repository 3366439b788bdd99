/**
 * The change feed: the keys that each commit has changed, the named feeds that read them, and their
 * cursors.
 */
package io.syncline.storage.feed;
