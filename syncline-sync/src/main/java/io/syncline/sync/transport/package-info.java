/** The production environment: Netty event loops and mutually authenticated TLS 1.3. */
package io.syncline.sync.transport;
