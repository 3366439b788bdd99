/** The plugin that Flyway loads if an application has both on its class path. */
package io.syncline.jdbc.spring;
