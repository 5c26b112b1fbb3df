package io.cutwatch.server;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import io.cutwatch.model.BadInputException;
import io.cutwatch.os.OwnerOnly;
import io.cutwatch.wire.Credential;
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
import java.security.spec.ECGenParameterSpec;
import java.time.Instant;
import java.util.Date;
import java.util.Set;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** Makes the file that {@link Credential} reads. */
public final class CredentialGenerator {
  // Valid at any time: a wall clock that jumps must not cut a cluster's links.
  private static final Instant NOT_BEFORE = Instant.EPOCH;
  private static final Instant NOT_AFTER = Instant.parse("9999-12-31T23:59:59Z");

  private CredentialGenerator() {}

  /** Writes a new credential that only its owner can read. Refuses to replace a file. */
  public static Credential create(Path file) {
    KeyStore keys = generate();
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

  private static KeyStore generate() {
    try {
      KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
      generator.initialize(new ECGenParameterSpec("secp256r1"));
      KeyPair pair = generator.generateKeyPair();
      BigInteger serial = new BigInteger(127, new SecureRandom());
      X500Principal name = new X500Principal("CN=cutwatch " + serial.toString(16));
      X509CertificateHolder certificate =
          new JcaX509v3CertificateBuilder(
                  name, serial, Date.from(NOT_BEFORE), Date.from(NOT_AFTER), name, pair.getPublic())
              .addExtension(
                  Extension.subjectAlternativeName,
                  false,
                  new GeneralNames(new GeneralName(GeneralName.dNSName, "cutwatch")))
              .build(new JcaContentSignerBuilder("SHA256withECDSA").build(pair.getPrivate()));
      KeyStore keys = KeyStore.getInstance("PKCS12");
      keys.load(null, null);
      keys.setKeyEntry(
          Credential.ALIAS,
          pair.getPrivate(),
          Credential.PASSWORD.toCharArray(),
          new Certificate[] {new JcaX509CertificateConverter().getCertificate(certificate)});
      return keys;
    } catch (GeneralSecurityException | IOException | OperatorCreationException e) {
      throw new IllegalStateException("cannot generate a credential", e);
    }
  }
}
