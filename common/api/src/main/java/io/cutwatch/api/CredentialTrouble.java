package io.cutwatch.api;

import io.cutwatch.wire.Address;
import java.io.IOException;
import java.net.ConnectException;
import java.net.SocketException;
import java.security.cert.CertificateException;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLHandshakeException;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/** Tells a missing or wrong credential from other reasons why a node gave no answer. */
final class CredentialTrouble {
  private static final int TIMEOUT_MS = 2_000;

  private CredentialTrouble() {}

  /** In words, or null if the credential is not the cause. */
  static @Nullable String behind(IOException failure, Address node, boolean usedTls) {
    if (usedTls && gotPlainText(failure)) {
      return "it takes no credential: leave out --credential, and unset CUTWATCH_CREDENTIAL";
    }
    if (usedTls) {
      return isUntrusted(failure)
          ? "the credential is wrong: it is not of this node's cluster"
          : null;
    }
    boolean hungUp = failure instanceof SocketException && !(failure instanceof ConnectException);
    return hungUp && speaksTls(node)
        ? "a credential is missing: give --credential FILE, or set CUTWATCH_CREDENTIAL"
        : null;
  }

  /** The JDK tells this only in its message. */
  private static boolean gotPlainText(IOException failure) {
    return failure instanceof SSLException
        && String.valueOf(failure.getMessage()).contains("unrecognized SSL message");
  }

  private static boolean isUntrusted(IOException failure) {
    return failure instanceof SSLHandshakeException
        && failure.getCause() instanceof CertificateException;
  }

  /** A node with a credential just hangs up on plain HTTP. */
  private static boolean speaksTls(Address node) {
    try (var socket = (SSLSocket) SSLSocketFactory.getDefault().createSocket()) {
      socket.connect(node.resolve(), TIMEOUT_MS);
      socket.setSoTimeout(TIMEOUT_MS);
      socket.startHandshake();
      return true;
    } catch (IOException e) {
      return isUntrusted(e);
    }
  }
}
