/** Replaces a site's database files, and carries over what only the previous file holds. */
package io.syncline.storage.salvage;
