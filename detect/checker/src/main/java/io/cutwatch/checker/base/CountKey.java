package io.cutwatch.checker.base;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import org.agrona.AsciiEncoding;

/**
 * The key of one count: its table's number, then its binding in UTF-8. A long binding is replaced
 * by 0xff and its SHA-256, so that every entry fits a block. This and the hash are a stored format.
 */
final class CountKey {
  static final int HASH_BITS = 42;
  static final int MAX_BYTES = 127;
  private static final int MAX_TEXT_BYTES = 100;

  private CountKey() {}

  /** A binding's part of a key. */
  static byte[] binding(String spelled) {
    byte[] text = spelled.getBytes(UTF_8);
    if (text.length <= MAX_TEXT_BYTES) {
      return text;
    }
    byte[] digest = digest(text);
    return ByteBuffer.allocate(1 + digest.length).put((byte) 0xff).put(digest).array();
  }

  /** Writes a key, and returns the index after it. */
  static int write(long table, byte[] text, byte[] into, int at) {
    int next = Packing.number(table, into, at);
    System.arraycopy(text, 0, into, next, text.length);
    return next + text.length;
  }

  /** The same for a binding of one key, as {@link PartShape#spell} has it, that is this number. */
  static int write(long table, long key, byte[] into, int at) {
    return spell(key, into, Packing.number(table, into, at));
  }

  static byte[] binding(long key) {
    byte[] spelled = new byte[1 + AsciiEncoding.digitCount(key)];
    spell(key, spelled, 0);
    return spelled;
  }

  private static int spell(long key, byte[] into, int at) {
    int digits = AsciiEncoding.digitCount(key);
    into[at] = (byte) ('0' + digits);
    long rest = key;
    for (int i = digits; i > 0; i--, rest /= 10) {
      into[at + i] = (byte) ('0' + rest % 10);
    }
    return at + 1 + digits;
  }

  private static byte[] digest(byte[] text) {
    try {
      return MessageDigest.getInstance("SHA-256").digest(text);
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every JVM has SHA-256", e);
    }
  }

  /** FNV-1a, whose top bits are then mixed once more. */
  static long hash(byte[] bytes, int from, int to) {
    long hash = 0xcbf29ce484222325L;
    for (int i = from; i < to; i++) {
      hash = (hash ^ bytes[i]) * 0x100000001b3L;
    }
    return ((hash ^ (hash >>> 29)) * 0xbf58476d1ce4e5b9L) >>> (Long.SIZE - HASH_BITS);
  }
}
