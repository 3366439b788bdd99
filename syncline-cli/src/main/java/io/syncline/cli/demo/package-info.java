/** The demo, which runs commands on a local fleet and checks their results. */
package io.syncline.cli.demo;
