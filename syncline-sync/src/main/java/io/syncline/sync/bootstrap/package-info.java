/** Creates a site from its credentials and a snapshot. */
package io.syncline.sync.bootstrap;
