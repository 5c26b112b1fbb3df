package io.cutwatch.wire;

import io.cutwatch.model.Projects;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.function.Predicate;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import javax.naming.ldap.Rdn;
import javax.security.auth.x500.X500Principal;
import org.jspecify.annotations.Nullable;

/**
 * Who has shown a credential. An issued certificate has the name as its CN, the role as its OU, and
 * the project as its O.
 *
 * @param id its serial number as 16 hex digits; empty for the cluster's own credential
 * @param project empty for every project
 */
public record Bearer(String id, String name, Role role, String project, Instant expiry) {
  /** It never expires, since a wall clock that jumps must not cut the links between nodes. */
  public static final Bearer CLUSTER =
      new Bearer("", "the cluster's credential", Role.ADMINISTER, Projects.NONE, Instant.MAX);

  /** On a node that has no credential. */
  public static final Bearer ANYONE =
      new Bearer("", "a local user", Role.ADMINISTER, Projects.NONE, Instant.MAX);

  /** The certificate must be one that the cluster's credential has signed. */
  static Bearer ofIssued(X509Certificate certificate) throws CertificateException {
    Map<String, String> fields = new HashMap<>();
    try {
      for (Rdn field : new LdapName(certificate.getSubjectX500Principal().getName()).getRdns()) {
        fields.put(field.getType(), field.getValue().toString());
      }
      return new Bearer(
          "%016x".formatted(certificate.getSerialNumber()),
          fields.getOrDefault("CN", ""),
          Role.valueOf(fields.getOrDefault("OU", "").toUpperCase(Locale.ROOT)),
          fields.getOrDefault("O", Projects.NONE),
          certificate.getNotAfter().toInstant());
    } catch (InvalidNameException | IllegalArgumentException e) {
      throw new CertificateException("it names no role", e);
    }
  }

  /** The subject of a certificate that is to be issued. */
  public static X500Principal subject(String name, Role role, String project) {
    return new X500Principal(
        "CN="
            + Rdn.escapeValue(name)
            + ",OU="
            + role
            + (project.isEmpty() ? "" : ",O=" + Projects.check(project)));
  }

  public boolean isIssued() {
    return !id.isEmpty();
  }

  /** Why its credential no longer counts, or null if it does. */
  public @Nullable String lapse(Predicate<String> isRevoked) {
    if (isIssued() && isRevoked.test(id)) {
      return this + " has been revoked";
    }
    return Instant.now().isAfter(expiry) ? this + " expired at " + expiry : null;
  }

  /** Why it may not take a role in a project, or in all if that is empty; or null if it may. */
  public @Nullable String objection(Role needed, String where) {
    if (!role.includes(needed)) {
      return this + " has the role " + role + ", and this needs " + needed;
    }
    return Projects.covers(project, where) ? null : this + " is only for project " + project;
  }

  @Override
  public String toString() {
    return isIssued() ? "credential " + id + " (" + name + ")" : name;
  }
}
