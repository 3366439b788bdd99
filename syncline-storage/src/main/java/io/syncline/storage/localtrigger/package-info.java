/** Fires local triggers for the row changes that sync makes, and contains their failures. */
package io.syncline.storage.localtrigger;
