/** A stable external merge sort of records with byte keys. */
package io.syncline.pages.sort;
