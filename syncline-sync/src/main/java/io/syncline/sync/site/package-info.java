/** A site's directory: its creation, backup and restore, and snapshot files. */
package io.syncline.sync.site;
