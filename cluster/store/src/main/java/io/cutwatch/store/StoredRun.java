package io.cutwatch.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The copies that a store has of one run's histories. */
final class StoredRun {
  static final String DIRECTORY_PREFIX = "run-";

  final String name;
  final String directory;
  final Map<Long, Copy> copies = new ConcurrentHashMap<>();

  /** For each history that has been trimmed, the first byte that is kept, as the disk has it. */
  final Map<Long, Long> starts = new HashMap<>();

  boolean deleted;

  StoredRun(String name) {
    this.name = name;
    this.directory = directoryOf(name);
  }

  /** A hash, because a name must never become a path. */
  static String directoryOf(String name) {
    try {
      byte[] hash = MessageDigest.getInstance("SHA-256").digest(name.getBytes(UTF_8));
      return DIRECTORY_PREFIX + HexFormat.of().formatHex(hash, 0, 16);
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every JDK has SHA-256", e);
    }
  }
}
