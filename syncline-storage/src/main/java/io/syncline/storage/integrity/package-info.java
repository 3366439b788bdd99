/** Detects and repairs a replica whose file was restored, copied or damaged. */
package io.syncline.storage.integrity;
