/** Builds the reports that the commands and the admin page show. */
package io.syncline.cli.report;
