/** The changed rows of a snapshot, which a site on a slow link downloads instead of all of it. */
package io.syncline.storage.changes;
