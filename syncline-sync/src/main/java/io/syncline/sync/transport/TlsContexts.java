package io.syncline.sync.transport;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.syncline.core.SynclineException;
import io.syncline.sync.security.Credentials;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * Builds one side's TLS 1.3 context and caches it until the certificate is renewed. BoringSSL is
 * used where its native library loads, and the JDK's implementation elsewhere. Thread-safe.
 */
final class TlsContexts {
  private final boolean isServer;
  private @Nullable Credentials cachedCredentials;
  private @Nullable SslContext cachedContext;

  TlsContexts(boolean isServer) {
    this.isServer = isServer;
  }

  static SslProvider loadProvider() {
    return OpenSsl.isAvailable() ? SslProvider.OPENSSL : SslProvider.JDK;
  }

  synchronized SslContext getContext(Credentials credentials) {
    if (cachedContext == null || !credentials.equals(cachedCredentials)) {
      try {
        cachedContext = buildContext(credentials, isServer, loadProvider());
      } catch (GeneralSecurityException | SSLException e) {
        throw new SynclineException("cannot use the " + credentials + " for TLS: " + e, e);
      }
      cachedCredentials = credentials;
    }
    return cachedContext;
  }

  static SslContext buildContext(Credentials credentials, boolean isServer, SslProvider provider)
      throws GeneralSecurityException, SSLException {
    PrivateKey key =
        KeyFactory.getInstance("EC")
            .generatePrivate(new PKCS8EncodedKeySpec(credentials.tlsPrivateKey().toByteArray()));
    X509Certificate certificate =
        (X509Certificate)
            CertificateFactory.getInstance("X.509")
                .generateCertificate(credentials.certificate().encoded().newInput());
    SiteKeyManager keyManager = new SiteKeyManager(key, certificate);
    // A peer is identified by its site id, so host names are not checked.
    SslContextBuilder builder =
        isServer
            ? SslContextBuilder.forServer(keyManager).clientAuth(ClientAuth.REQUIRE)
            : SslContextBuilder.forClient()
                .keyManager(keyManager)
                .endpointIdentificationAlgorithm(null);
    return builder
        .sslProvider(provider)
        .protocols("TLSv1.3")
        .trustManager(new FleetTrustManager(credentials.authorityKey()))
        .build();
  }
}
