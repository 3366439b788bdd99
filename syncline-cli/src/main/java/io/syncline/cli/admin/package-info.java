/** The admin server of a depot: metrics, health checks and the read-only page. */
package io.syncline.cli.admin;
