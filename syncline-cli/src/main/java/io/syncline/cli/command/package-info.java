/** One class per command: its options, its call into the lower modules and its exit code. */
package io.syncline.cli.command;
