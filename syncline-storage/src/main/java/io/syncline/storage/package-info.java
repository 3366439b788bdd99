/** {@link Replica}, the entry point to one site's database file. */
package io.syncline.storage;
