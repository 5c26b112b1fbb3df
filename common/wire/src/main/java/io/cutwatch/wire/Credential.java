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
import java.security.PrivateKey;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.TrustManager;
import javax.net.ssl.X509ExtendedTrustManager;
import org.jspecify.annotations.Nullable;

/**
 * A key and its certificates, in one PKCS #12 file. The cluster's own is self-signed. Nodes show
 * that, and it signs those that are issued to shippers and users. Host names play no part. Servers
 * must ask for the client's certificate.
 */
public final class Credential {
  /** PKCS #12 tools insist on a password. What protects the file is its owner-only mode. */
  public static final String PASSWORD = "cutwatch";

  public static final String ALIAS = "cutwatch";

  /** A server must ask for it by name: a context of this protocol enables older ones too. */
  public static final String PROTOCOL = "TLSv1.3";

  private final X509Certificate ofCluster;
  private final PrivateKey key;
  private final Bearer bearer;
  private final X509ExtendedTrustManager trustManager = new Trust(false);
  private final SSLContext sslContext;
  private final SSLContext forIssuedClients;

  private Credential(KeyStore keys) throws GeneralSecurityException {
    Certificate[] chain = keys.getCertificateChain(ALIAS);
    ofCluster = (X509Certificate) chain[chain.length - 1];
    key = (PrivateKey) keys.getKey(ALIAS, PASSWORD.toCharArray());
    bearer = read(chain[0]);
    KeyManagerFactory keyManagers = KeyManagerFactory.getInstance("SunX509");
    keyManagers.init(keys, PASSWORD.toCharArray());
    sslContext = SSLContext.getInstance(PROTOCOL);
    sslContext.init(keyManagers.getKeyManagers(), new TrustManager[] {trustManager}, null);
    forIssuedClients = SSLContext.getInstance(PROTOCOL);
    forIssuedClients.init(keyManagers.getKeyManagers(), new TrustManager[] {new Trust(true)}, null);
  }

  public static Credential load(Path file) {
    try (InputStream in = Files.newInputStream(file)) {
      KeyStore keys = KeyStore.getInstance("PKCS12");
      keys.load(in, PASSWORD.toCharArray());
      if (!keys.entryInstanceOf(ALIAS, KeyStore.PrivateKeyEntry.class)) {
        throw new BadInputException(file + ": not a Cutwatch credential");
      }
      return new Credential(keys);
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

  /** It takes only the cluster's own credential from the other end. */
  public SSLContext sslContext() {
    return sslContext;
  }

  /** For a server that asks {@link #bearerOf} what each client may do. */
  public SSLContext sslContextForIssuedClients() {
    return forIssuedClients;
  }

  public Bearer bearer() {
    return bearer;
  }

  /** For the certificate with which a client has completed a handshake. */
  public Bearer bearerOf(Certificate shown) {
    try {
      return read(shown);
    } catch (CertificateException e) {
      throw new IllegalStateException("the handshake should have refused it", e);
    }
  }

  private Bearer read(Certificate shown) throws CertificateException {
    return shown.equals(ofCluster) ? Bearer.CLUSTER : Bearer.ofIssued((X509Certificate) shown);
  }

  /** Refuses one that was issued. */
  public void requireClustersOwn(String forWhat) {
    if (bearer.isIssued()) {
      throw new BadInputException(forWhat + " needs the cluster's own credential, not " + bearer);
    }
  }

  /** What signs the credentials that are issued. */
  public KeyStore.PrivateKeyEntry asIssuer() {
    requireClustersOwn("issuing");
    return new KeyStore.PrivateKeyEntry(key, new Certificate[] {ofCluster});
  }

  public X509ExtendedTrustManager trustManager() {
    return trustManager;
  }

  /** Leaves expiry and revocation to the server, which can then say why it refuses. */
  private final class Trust extends X509ExtendedTrustManager {
    private final boolean takesIssuedClients;

    Trust(boolean takesIssuedClients) {
      this.takesIssuedClients = takesIssuedClients;
    }

    private void check(X509Certificate shown, boolean mayBeIssued) throws CertificateException {
      if (shown.equals(ofCluster)) {
        return;
      }
      try {
        shown.verify(ofCluster.getPublicKey());
      } catch (GeneralSecurityException e) {
        throw new CertificateException("it is of another cluster", e);
      }
      Bearer issued = Bearer.ofIssued(shown);
      if (!mayBeIssued) {
        throw new CertificateException(issued + " is not that of a node");
      }
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String type)
        throws CertificateException {
      check(chain[0], takesIssuedClients);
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
      check(chain[0], false);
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
      return new X509Certificate[] {ofCluster};
    }
  }
}
