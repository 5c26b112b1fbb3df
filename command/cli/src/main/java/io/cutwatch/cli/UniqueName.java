package io.cutwatch.cli;

import java.util.UUID;

/** Names that no other run or host has. */
final class UniqueName {
  private UniqueName() {}

  static String startingWith(String prefix) {
    return prefix + "-" + UUID.randomUUID().toString().substring(0, 13);
  }
}
