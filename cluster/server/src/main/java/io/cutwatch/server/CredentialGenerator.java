package io.cutwatch.server;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import io.cutwatch.model.BadInputException;
import io.cutwatch.os.OwnerOnly;
import io.cutwatch.watch.Names;
import io.cutwatch.wire.Bearer;
import io.cutwatch.wire.Credential;
import io.cutwatch.wire.Role;
import java.io.IOException;
import java.io.OutputStream;
import java.math.BigInteger;
import java.nio.channels.Channels;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.KeyStore;
import java.security.SecureRandom;
import java.security.cert.Certificate;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Date;
import java.util.List;
import java.util.Set;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.jspecify.annotations.Nullable;

/** Makes the files that {@link Credential} reads. */
public final class CredentialGenerator {
  // The cluster's own is valid at any time: a wall clock that jumps must not cut a cluster's links.
  private static final Instant NOT_BEFORE = Instant.EPOCH;
  private static final Instant NOT_AFTER = Instant.parse("9999-12-31T23:59:59Z");

  private CredentialGenerator() {}

  /** Writes the credential of a new cluster. */
  public static Credential create(Path file) {
    String name = "CN=cutwatch " + new BigInteger(127, new SecureRandom()).toString(16);
    return write(file, generate(new X500Principal(name), NOT_AFTER, null));
  }

  /**
   * Writes a credential that the cluster's own has signed.
   *
   * @param project empty for every project
   */
  public static Credential issue(
      Path file, Credential ofCluster, String name, Role role, String project, Instant expiry) {
    if (!name.matches("[\\p{L}\\p{N}._@-]{1,64}")) {
      throw new BadInputException(
          "a credential's name has 1 to 64 letters, digits and . _ @ -, unlike "
              + Names.excerpt(name));
    }
    Instant end = expiry.isAfter(NOT_AFTER) ? NOT_AFTER : expiry;
    return write(file, generate(Bearer.subject(name, role, project), end, ofCluster.asIssuer()));
  }

  /** Only its owner can read it. Refuses to replace a file. */
  private static Credential write(Path file, KeyStore keys) {
    try (OutputStream out =
        Channels.newOutputStream(
            Files.newByteChannel(file, Set.of(CREATE_NEW, WRITE), OwnerOnly.FILE))) {
      keys.store(out, Credential.PASSWORD.toCharArray());
    } catch (FileAlreadyExistsException e) {
      throw new BadInputException(file + ": already exists, and a credential is never replaced");
    } catch (IOException | GeneralSecurityException e) {
      throw new BadInputException(file + ": cannot be written (" + e + ")");
    }
    return Credential.load(file);
  }

  private static KeyStore generate(
      X500Principal subject, Instant expiry, KeyStore.@Nullable PrivateKeyEntry issuer) {
    try {
      KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
      generator.initialize(new ECGenParameterSpec("secp256r1"));
      KeyPair pair = generator.generateKeyPair();
      BigInteger serial = BigInteger.valueOf(new SecureRandom().nextLong(1, Long.MAX_VALUE));
      X500Principal signer =
          issuer == null
              ? subject
              : ((X509Certificate) issuer.getCertificate()).getSubjectX500Principal();
      var draft =
          new JcaX509v3CertificateBuilder(
              signer, serial, Date.from(NOT_BEFORE), Date.from(expiry), subject, pair.getPublic());
      List<Certificate> chain = new ArrayList<>();
      if (issuer == null) {
        draft.addExtension(
            Extension.subjectAlternativeName,
            false,
            new GeneralNames(new GeneralName(GeneralName.dNSName, "cutwatch")));
      } else {
        // So that curl or a browser never takes it for a node's.
        draft.addExtension(
            Extension.extendedKeyUsage, false, new ExtendedKeyUsage(KeyPurposeId.id_kp_clientAuth));
        chain.add(issuer.getCertificate());
      }
      X509CertificateHolder certificate =
          draft.build(
              new JcaContentSignerBuilder("SHA256withECDSA")
                  .build(issuer == null ? pair.getPrivate() : issuer.getPrivateKey()));
      chain.add(0, new JcaX509CertificateConverter().getCertificate(certificate));
      KeyStore keys = KeyStore.getInstance("PKCS12");
      keys.load(null, null);
      keys.setKeyEntry(
          Credential.ALIAS,
          pair.getPrivate(),
          Credential.PASSWORD.toCharArray(),
          chain.toArray(Certificate[]::new));
      return keys;
    } catch (GeneralSecurityException | IOException | OperatorCreationException e) {
      throw new IllegalStateException("cannot generate a credential", e);
    }
  }
}
