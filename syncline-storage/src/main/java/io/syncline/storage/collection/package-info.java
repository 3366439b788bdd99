/**
 * Collects old row clocks, and restores those that a late batch needs from a site with a longer
 * history. See docs/collection.md.
 */
package io.syncline.storage.collection;
