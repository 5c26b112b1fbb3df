package io.cutwatch.os;

import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;

/** The modes with which all data is created. */
public final class OwnerOnly {
  public static final FileAttribute<Set<PosixFilePermission>> DIRECTORY = mode("rwx------");
  public static final FileAttribute<Set<PosixFilePermission>> FILE = mode("rw-------");

  private OwnerOnly() {}

  private static FileAttribute<Set<PosixFilePermission>> mode(String permissions) {
    return PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(permissions));
  }
}
