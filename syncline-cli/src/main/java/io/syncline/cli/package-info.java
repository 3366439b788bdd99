/** The entry point of the {@code syncline} command. */
package io.syncline.cli;
