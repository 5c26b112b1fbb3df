package io.cutwatch.checker.index;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The keys of recent events that are not numbers: each a length, then its UTF-8. */
final class KeyTexts extends Window {
  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  KeyTexts(WindowBudget budget) {
    super(1, budget);
    end = 1;
  }

  /** Returns where it is. */
  long add(String text) {
    byte[] utf8 = text.getBytes(UTF_8);
    byte[] padded = Arrays.copyOf(utf8, padded(utf8.length));
    reserve(1 + padded.length / Long.BYTES);
    long place = end;
    words[(int) end++ & mask] = utf8.length;
    for (int at = 0; at < padded.length; at += Long.BYTES) {
      words[(int) end++ & mask] = (long) WORD.get(padded, at);
    }
    return place;
  }

  /** Null if it has been overwritten. */
  @Nullable String get(long place) {
    if (place <= first()) {
      return null;
    }
    int length = (int) words[(int) place & mask];
    byte[] padded = new byte[padded(length)];
    for (int at = 0; at < padded.length; at += Long.BYTES) {
      WORD.set(padded, at, words[((int) place + 1 + at / Long.BYTES) & mask]);
    }
    return new String(padded, 0, length, UTF_8);
  }

  private static int padded(int bytes) {
    return (bytes + Long.BYTES - 1) & -Long.BYTES;
  }
}
