/** Tables, JSON, CSV, progress bars and logging. */
package io.syncline.cli.output;
