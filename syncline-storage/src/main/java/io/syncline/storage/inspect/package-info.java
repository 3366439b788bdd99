/** Read-only views of a replica: its status, digest and write history. */
package io.syncline.storage.inspect;
