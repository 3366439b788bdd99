/** Parsers for command arguments and input files. */
package io.syncline.cli.input;
