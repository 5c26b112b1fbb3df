package io.cutwatch.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutwatch.model.BadInputException;
import io.cutwatch.os.Directories;
import io.cutwatch.os.OwnerOnly;
import io.cutwatch.server.http.ViewerAccess;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.HexFormat;
import java.util.List;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMKeyPair;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/**
 * The directory with which nodes serve viewers: a certificate for the nodes' names, its key, and
 * the viewers' password. None of it is derived from the cluster's credential, or opens its ports.
 */
public final class ViewerFiles {
  public static final String CERTIFICATE = "certificate.pem";
  public static final String PASSWORD = "password";

  private static final String KEY = "key.pem";
  private static final int LEAST_PASSWORD_LENGTH = 16;

  /** The longest that Apple's systems accept. */
  private static final Duration VALIDITY = Duration.ofDays(825);

  private ViewerFiles() {}

  /** The certificate is no authority, so trusting it vouches for these names alone. */
  public static void create(Path directory, List<String> hostNames) {
    try {
      if (!Directories.isMissingOrEmpty(directory)) {
        throw new BadInputException(directory + ": is not empty, and nothing is replaced");
      }
      KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
      generator.initialize(new ECGenParameterSpec("secp256r1"));
      KeyPair pair = generator.generateKeyPair();
      X509CertificateHolder certificate = certify(pair, hostNames);
      byte[] password = new byte[LEAST_PASSWORD_LENGTH];
      new SecureRandom().nextBytes(password);

      Files.createDirectories(directory, OwnerOnly.DIRECTORY);
      writePem(directory.resolve(CERTIFICATE), certificate);
      writePem(
          Files.createFile(directory.resolve(KEY), OwnerOnly.FILE),
          new JcaPKCS8Generator(pair.getPrivate(), null));
      Files.writeString(
          Files.createFile(directory.resolve(PASSWORD), OwnerOnly.FILE),
          HexFormat.of().formatHex(password) + "\n");
    } catch (IOException e) {
      throw new BadInputException(directory + ": cannot be written (" + e + ")");
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new IllegalStateException("cannot generate a certificate", e);
    }
  }

  private static X509CertificateHolder certify(KeyPair pair, List<String> hostNames)
      throws IOException, OperatorCreationException {
    var serial = new BigInteger(127, new SecureRandom());
    var subject = new X500Principal("CN=cutwatch viewers " + serial.toString(16));
    Instant from = Instant.now().minus(Duration.ofDays(1));
    Date until = Date.from(from.plus(VALIDITY));
    GeneralName[] names = hostNames.stream().map(ViewerFiles::name).toArray(GeneralName[]::new);
    return new JcaX509v3CertificateBuilder(
            subject, serial, Date.from(from), until, subject, pair.getPublic())
        .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names))
        .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
        .addExtension(
            Extension.extendedKeyUsage, false, new ExtendedKeyUsage(KeyPurposeId.id_kp_serverAuth))
        .build(new JcaContentSignerBuilder("SHA256withECDSA").build(pair.getPrivate()));
  }

  private static GeneralName name(String host) {
    if (IPAddress.isValid(host)) {
      return new GeneralName(GeneralName.iPAddress, host);
    }
    if (!host.matches("(\\*\\.)?[\\w-]+(\\.[\\w-]+)*")) {
      throw new BadInputException('"' + host + "\" is not a host name or address, without a port");
    }
    return new GeneralName(GeneralName.dNSName, host);
  }

  private static void writePem(Path file, Object content) throws IOException {
    try (var pem = new JcaPEMWriter(Files.newBufferedWriter(file))) {
      pem.writeObject(content);
    }
  }

  /** The certificate and key may be any pair in PEM, such as one that an authority has issued. */
  public static ViewerAccess load(Path directory, int port) {
    try (InputStream in = Files.newInputStream(directory.resolve(CERTIFICATE))) {
      Certificate[] chain =
          CertificateFactory.getInstance("X.509")
              .generateCertificates(in)
              .toArray(Certificate[]::new);
      if (chain.length == 0) {
        throw new IOException(CERTIFICATE + " holds no certificate");
      }
      String password = Files.readString(directory.resolve(PASSWORD), UTF_8).strip();
      if (password.length() < LEAST_PASSWORD_LENGTH) {
        throw new IOException("the password has under " + LEAST_PASSWORD_LENGTH + " characters");
      }
      return new ViewerAccess(port, tls(readKey(directory.resolve(KEY)), chain), password);
    } catch (IOException | GeneralSecurityException e) {
      throw new BadInputException(directory + ": cannot serve viewers with it (" + e + ")");
    }
  }

  private static PrivateKey readKey(Path file) throws IOException {
    try (var pem = new PEMParser(Files.newBufferedReader(file))) {
      Object content = pem.readObject();
      Object key = content instanceof PEMKeyPair pair ? pair.getPrivateKeyInfo() : content;
      if (key instanceof PrivateKeyInfo info) {
        return new JcaPEMKeyConverter().getPrivateKey(info);
      }
      throw new IOException(KEY + " does not start with an unencrypted private key");
    }
  }

  private static SSLContext tls(PrivateKey key, Certificate[] chain)
      throws GeneralSecurityException, IOException {
    char[] inMemoryOnly = "viewers".toCharArray();
    KeyStore keys = KeyStore.getInstance("PKCS12");
    keys.load(null, null);
    keys.setKeyEntry("viewers", key, inMemoryOnly, chain);
    KeyManagerFactory managers = KeyManagerFactory.getInstance("SunX509");
    managers.init(keys, inMemoryOnly);
    SSLContext context = SSLContext.getInstance("TLSv1.3");
    context.init(managers.getKeyManagers(), null, null);
    return context;
  }
}
