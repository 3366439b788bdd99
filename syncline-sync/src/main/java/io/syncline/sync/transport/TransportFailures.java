package io.syncline.sync.transport;

import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.ssl.SslHandshakeTimeoutException;
import io.syncline.core.util.Text;
import io.syncline.sync.runtime.Address;
import io.syncline.sync.runtime.TransportException;
import io.syncline.sync.runtime.TransportException.Reason;
import java.net.UnknownHostException;
import java.nio.channels.ClosedChannelException;
import java.security.cert.CertificateException;
import java.util.Locale;
import javax.net.ssl.SSLException;

/** Translates socket and TLS exceptions into errors that name the peer and the remedy. */
final class TransportFailures {
  private static final String CERTIFICATE_REMEDY =
      "; check that the address and the credentials belong to the same fleet";

  private TransportFailures() {}

  static TransportException describeFailure(Address address, Throwable failure) {
    Throwable cause = failure;
    while (cause.getCause() != null && !(cause instanceof CertificateException)) {
      cause = cause.getCause();
    }
    String detail = String.valueOf(cause.getMessage());
    if (cause instanceof TransportException transportFailure) {
      return new TransportException(transportFailure.getReason(), address + ": " + detail);
    }
    if (cause instanceof CertificateException) {
      return new TransportException(
          Reason.UNAUTHORIZED, "refused " + address + ": " + detail + CERTIFICATE_REMEDY);
    }
    if (cause instanceof SSLException && detail.toLowerCase(Locale.ROOT).contains("certificate")) {
      return new TransportException(
          Reason.UNAUTHORIZED,
          Text.format(
              "the TLS handshake with %s failed on a certificate (%s)%s",
              address, detail, CERTIFICATE_REMEDY));
    }
    return new TransportException(Reason.UNREACHABLE, address + ": " + describeCause(cause));
  }

  private static String describeCause(Throwable cause) {
    if (cause instanceof NotSslRecordException) {
      return "the peer does not speak TLS; check the port";
    }
    if (cause instanceof SslHandshakeTimeoutException) {
      return "the TLS handshake timed out";
    }
    if (cause instanceof SSLException) {
      return "TLS failed (" + cause.getMessage() + ")";
    }
    if (cause instanceof UnknownHostException) {
      return "the host name does not resolve";
    }
    if (cause instanceof ClosedChannelException) {
      return "the peer closed the connection";
    }
    return cause.getMessage() == null ? cause.toString() : cause.getMessage();
  }
}
