/** Durable file writes, file locks and the messages for file errors. */
package io.syncline.sync.files;
