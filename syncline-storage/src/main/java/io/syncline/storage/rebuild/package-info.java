/** Builds a site's new contents outside its live file, from a trusted base and its log. */
package io.syncline.storage.rebuild;
