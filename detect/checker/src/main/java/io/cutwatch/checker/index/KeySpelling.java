package io.cutwatch.checker.index;

import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.history.HistoryDecoder;
import io.cutwatch.history.HistoryFormat;
import java.util.regex.Pattern;

/**
 * Whether one history's keys are sure to meet the equal keys of others. Before version 4, a probe
 * cut a key as one text, and printed a part that was given as bytes.
 */
public final class KeySpelling {
  private static final int FIRST_VERSION_OF_TODAYS = 4;

  /** A cut keeps whole characters, so it can fall a little short of the limit. */
  private static final int LEAST_CUT_BYTES = HistoryFormat.MAX_TEXT_BYTES - 3;

  private static final Pattern DIGEST = Pattern.compile("~[0-9a-f]{16}\\z");

  private static final String PYTHON_BYTES = "(bytearray\\()?b['\"]|<memory at 0x";
  private static final String GO_BYTES = "\\[[0-9 ]*+](,|\\z)";
  private static final String JAVA_BYTES =
      "\\[B@[0-9a-f]++(,|\\z)|java\\.nio\\.\\w+ByteBufferR?\\[";

  /** A part that begins as one of these languages prints bytes. */
  private static final Pattern PRINTED_BYTES =
      Pattern.compile("(^|,)(" + String.join("|", PYTHON_BYTES, GO_BYTES, JAVA_BYTES) + ")");

  private boolean beganOld;
  private boolean hasOldKey;

  static boolean beginsOld(HistoryDecoder open) {
    boolean isLive = (open.argument() & HistoryFormat.OPEN_SCRIPTED) == 0;
    return isLive && open.version() < FIRST_VERSION_OF_TODAYS;
  }

  public void takeOpen(HistoryDecoder open) {
    beganOld = beginsOld(open);
    hasOldKey = (open.argument() & HistoryFormat.OPEN_OLD_SPELLING) != 0;
  }

  /** For a change whose key is text. */
  public void takeKey(HistoryDecoder change) {
    if (beganOld && !hasOldKey) {
      String key = change.text();
      boolean mayHaveParts = key.indexOf(',') >= 0 || change.keyLength() >= LEAST_CUT_BYTES;
      hasOldKey = (mayHaveParts && DIGEST.matcher(key).find()) || PRINTED_BYTES.matcher(key).find();
    }
  }

  /** Whether its first probe spelled keys in the old way. A restart may have a later one. */
  public boolean beganOld() {
    return beganOld;
  }

  /** Whether it has had a key that today's probes may spell differently. */
  public boolean hasOldKey() {
    return hasOldKey;
  }

  void save(Saver out) {
    out.put(beganOld).put(hasOldKey);
  }

  void load(Loader in) {
    beganOld = in.nextBoolean();
    hasOldKey = in.nextBoolean();
  }
}
