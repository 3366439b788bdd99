/** Checks a running site's files, and compares its contents with those of depots. */
package io.syncline.sync.integrity;
