/** The resumable transfer of a snapshot from a depot. */
package io.syncline.sync.snapshot;
