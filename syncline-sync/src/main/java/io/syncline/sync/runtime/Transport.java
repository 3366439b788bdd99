package io.syncline.sync.runtime;

import io.syncline.sync.security.Credentials;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Opens mutually authenticated connections between sites of one fleet. It proves which certificate
 * a peer holds; revocation and expiry are checked a layer above. Call it on the event loop. No
 * handler method is called before the call that caused it has returned.
 */
public interface Transport {
  /** The largest frame that a connection sends or accepts. */
  int MAX_FRAME_BYTES = 8 << 20;

  /** Starts connecting. A failure, a timeout included, reaches {@code handler.onClose}. */
  Connection connect(Credentials credentials, Address address, ConnectionHandler handler);

  /**
   * Starts listening.
   *
   * @param credentials read for each accepted connection, so that a renewal takes effect
   * @param handlerFactory called once for each peer that has authenticated
   */
  CompletableFuture<Listener> listen(
      Supplier<Credentials> credentials,
      Address address,
      Supplier<ConnectionHandler> handlerFactory);

  /** A bound server socket. */
  interface Listener {
    /** Returns the bound address, with the chosen port if port 0 was requested. */
    Address getAddress();

    /** Stops accepting. Connections that are already open stay open. */
    void close();
  }
}
