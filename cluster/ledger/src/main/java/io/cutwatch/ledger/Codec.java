package io.cutwatch.ledger;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.dataformat.smile.SmileGenerator;
import com.fasterxml.jackson.dataformat.smile.databind.SmileMapper;
import io.cutwatch.model.Conclusion;
import io.cutwatch.model.WatchProgress;
import io.cutwatch.wire.DetectionCodec;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;

/**
 * The form of all that the ledger stores and sends: a byte that gives the version, then Smile
 * (binary JSON). Detections within it have a {@link DetectionCodec} of their own.
 */
public final class Codec {
  private static final String UNKNOWN_VERSION =
      "not a version of the ledger's format that this program knows";

  private static final byte VERSION = 9;

  /** What an older version lacks, such as a watch's earlier armings, keeps its initial value. */
  private static final byte OLDEST_VERSION = Version3.NUMBER;

  private static final ObjectMapper MAPPER =
      SmileMapper.builder()
          .disable(SmileGenerator.Feature.ENCODE_BINARY_AS_7BIT)
          .visibility(PropertyAccessor.FIELD, Visibility.ANY)
          .visibility(PropertyAccessor.IS_GETTER, Visibility.NONE)
          .addMixIn(Conclusion.class, SharedGaps.class)
          .addMixIn(WatchProgress.class, SharedGaps.class)
          .build();

  private Codec() {}

  public static byte[] encode(Object value) {
    var out = new ByteArrayOutputStream(512);
    out.write(VERSION);
    try {
      MAPPER.writeValue(out, value);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return out.toByteArray();
  }

  public static boolean knowsVersionOf(byte[] bytes) {
    return bytes.length > 1 && bytes[0] >= OLDEST_VERSION && bytes[0] <= VERSION;
  }

  public static <T> T decode(byte[] bytes, Class<T> type) {
    try {
      if (!knowsVersionOf(bytes)) {
        throw new IOException(UNKNOWN_VERSION);
      }
      // An entry is a record. A catalog is not, and as a tree it might not fit the heap.
      if (bytes[0] == Version3.NUMBER
          || (bytes[0] <= EarlierGrammars.LAST_VERSION && type.isRecord())) {
        JsonNode stored = MAPPER.readTree(bytes, 1, bytes.length - 1);
        stored = bytes[0] == Version3.NUMBER ? Version3.upgrade(stored) : stored;
        return MAPPER.treeToValue(EarlierGrammars.upgrade(bytes[0], stored), type);
      }
      return MAPPER.readValue(bytes, 1, bytes.length - 1, type);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
