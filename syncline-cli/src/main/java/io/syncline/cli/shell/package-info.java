/** The SQL shell and the execution of SQL scripts. */
package io.syncline.cli.shell;
