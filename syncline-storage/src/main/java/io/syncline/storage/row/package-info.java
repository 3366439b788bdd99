/** Reads and writes the application's rows and their row clocks. */
package io.syncline.storage.row;
