/** The process's streams, clock, signals and startup cache, and the launch of child processes. */
package io.syncline.distribution;
