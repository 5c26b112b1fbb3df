package io.cutwatch.cli.options;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import io.cutwatch.api.Json;
import io.cutwatch.model.BadInputException;
import io.cutwatch.watch.InputFiles;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The ids of the detections in an earlier JSON report. Each takes eight bytes. */
public record Baseline(String run, Map<String, long[]> sortedIdsByWatch) {
  /** As much of a report as is needed. */
  private record Stored(@Nullable String run, @Nullable List<StoredWatch> watches) {}

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record StoredWatch(
      @Nullable String name, @JsonDeserialize(using = Ids.class) long @Nullable [] detections) {}

  private record StoredDetection(@Nullable String id) {}

  static final class Ids extends JsonDeserializer<long[]> {
    @Override
    public long[] deserialize(JsonParser json, DeserializationContext context) throws IOException {
      if (!json.isExpectedStartArrayToken()) {
        throw JsonMappingException.from(json, "a watch's detections are no list");
      }
      LongStream.Builder ids = LongStream.builder();
      while (json.nextToken() != JsonToken.END_ARRAY) {
        String id = context.readValue(json, StoredDetection.class).id();
        if (id == null) {
          throw JsonMappingException.from(
              json, "a detection has no id, as in the reports of 0.3.0; write that report again");
        }
        ids.add(HexFormat.fromHexDigitsToLong(id));
      }
      return ids.build().sorted().distinct().toArray();
    }
  }

  static Baseline read(Path file) {
    try (InputStream in = Files.newInputStream(file)) {
      Stored stored =
          Json.MAPPER
              .readerFor(Stored.class)
              .without(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
              .readValue(in);
      if (stored == null || stored.run == null || stored.watches == null) {
        throw refusal(file, 1, "it has no run or no watches");
      }
      Map<String, long[]> ids = new HashMap<>();
      for (StoredWatch watch : stored.watches) {
        if (watch.name == null || watch.detections == null) {
          throw refusal(file, 1, "a watch has no name or no detections");
        }
        ids.put(watch.name, watch.detections);
      }
      return new Baseline(stored.run, ids);
    } catch (JsonProcessingException e) {
      int line = e.getLocation() == null ? 1 : Math.max(1, e.getLocation().getLineNr());
      throw refusal(file, line, e.getOriginalMessage());
    } catch (IOException e) {
      throw InputFiles.unreadable(file, e);
    }
  }

  private static BadInputException refusal(Path file, int line, String cause) {
    return InputFiles.refusal(
        file.toString(), line, "a baseline must be a whole report from --json: " + cause);
  }

  public long[] sortedIds(String watch) {
    return sortedIdsByWatch.getOrDefault(watch, new long[0]);
  }
}
