package io.cutwatch.wire;

import io.cutwatch.model.BadInputException;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509ExtendedTrustManager;
import javax.net.ssl.X509TrustManager;
import org.jspecify.annotations.Nullable;

/**
 * The secret that the nodes, shippers and users of one cluster share: a key and its self-signed
 * certificate, in one PKCS #12 file. Both ends of every link show it and trust nothing else, so
 * host names play no part. Servers must ask for the client's certificate.
 */
public final class Credential {
  /** PKCS #12 tools insist on a password. What protects the file is its owner-only mode. */
  public static final String PASSWORD = "cutwatch";

  public static final String ALIAS = "cutwatch";

  /** A server must ask for it by name: a context of this protocol enables older ones too. */
  public static final String PROTOCOL = "TLSv1.3";

  private final X509ExtendedTrustManager trustManager;
  private final SSLContext sslContext;

  private Credential(KeyStore keys, Certificate certificate)
      throws GeneralSecurityException, IOException {
    KeyManagerFactory keyManagers = KeyManagerFactory.getInstance("SunX509");
    keyManagers.init(keys, PASSWORD.toCharArray());

    KeyStore anchors = KeyStore.getInstance("PKCS12");
    anchors.load(null, null);
    anchors.setCertificateEntry(ALIAS, certificate);
    TrustManagerFactory trustManagers = TrustManagerFactory.getInstance("PKIX");
    trustManagers.init(anchors);
    trustManager = new AnyHostName((X509TrustManager) trustManagers.getTrustManagers()[0]);

    sslContext = SSLContext.getInstance(PROTOCOL);
    sslContext.init(keyManagers.getKeyManagers(), new TrustManager[] {trustManager}, null);
  }

  public static Credential load(Path file) {
    try (InputStream in = Files.newInputStream(file)) {
      KeyStore keys = KeyStore.getInstance("PKCS12");
      keys.load(in, PASSWORD.toCharArray());
      if (!keys.isKeyEntry(ALIAS)) {
        throw new BadInputException(file + ": not a Cutwatch credential");
      }
      return new Credential(keys, keys.getCertificate(ALIAS));
    } catch (NoSuchFileException e) {
      throw new BadInputException(file + ": no such credential file");
    } catch (IOException | GeneralSecurityException e) {
      throw new BadInputException(file + ": not a readable Cutwatch credential (" + e + ")");
    }
  }

  /** Refuses to listen on or connect to anything but loopback without a credential. */
  public static void requireBeyondLoopback(Address address, @Nullable Credential credential) {
    if (credential == null && !address.isLoopback()) {
      throw new BadInputException(
          address + " is not a loopback address, so it needs a credential (--credential FILE)");
    }
  }

  public SSLContext sslContext() {
    return sslContext;
  }

  public X509ExtendedTrustManager trustManager() {
    return trustManager;
  }

  /** Checks the chain but not the host name: one certificate serves hosts that it cannot list. */
  private static final class AnyHostName extends X509ExtendedTrustManager {
    private final X509TrustManager chains;

    AnyHostName(X509TrustManager chains) {
      this.chains = chains;
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String type)
        throws CertificateException {
      chains.checkClientTrusted(chain, type);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String type, Socket socket)
        throws CertificateException {
      checkClientTrusted(chain, type);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String type, SSLEngine engine)
        throws CertificateException {
      checkClientTrusted(chain, type);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String type)
        throws CertificateException {
      chains.checkServerTrusted(chain, type);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String type, Socket socket)
        throws CertificateException {
      checkServerTrusted(chain, type);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String type, SSLEngine engine)
        throws CertificateException {
      checkServerTrusted(chain, type);
    }

    @Override
    public X509Certificate[] getAcceptedIssuers() {
      return chains.getAcceptedIssuers();
    }
  }
}
