package io.cutwatch.api;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.StreamWriteFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.cfg.EnumFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Gap;
import java.util.List;
import java.util.Map;

/** The JSON form of everything that users see: snake_case names, and no field for a null. */
public final class Json {
  /** Thread-safe. It leaves the streams that it writes to open. */
  public static final ObjectMapper MAPPER =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .defaultPropertyInclusion(
              JsonInclude.Value.construct(JsonInclude.Include.NON_NULL, JsonInclude.Include.ALWAYS))
          .defaultSetterInfo(JsonSetter.Value.forContentNulls(Nulls.FAIL))
          .enable(EnumFeature.WRITE_ENUMS_TO_LOWERCASE)
          .enable(MapperFeature.ACCEPT_CASE_INSENSITIVE_ENUMS)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .disable(StreamWriteFeature.AUTO_CLOSE_TARGET)
          .addMixIn(Gap.class, WithAdvice.class)
          .addMixIn(Status.class, WithConcerns.class)
          .addMixIn(CutEntry.class, MarkedIfBound.class)
          .build();

  /** A gap's advice follows from its other fields, so it is written but never read. */
  @JsonIgnoreProperties(value = "advice", allowGetters = true)
  private interface WithAdvice {
    @JsonProperty
    @SuppressWarnings("UnusedMethod") // Jackson reads its annotation.
    String advice();
  }

  /** The same holds of a status's concerns. */
  @JsonIgnoreProperties(value = "concerns", allowGetters = true)
  private interface WithConcerns {
    @JsonProperty
    @SuppressWarnings("UnusedMethod") // Jackson reads its annotation.
    List<Concern> concerns();
  }

  /** Detections that were shown before these fields existed must not change. */
  private interface MarkedIfBound {
    @JsonInclude(JsonInclude.Include.NON_DEFAULT)
    @SuppressWarnings("UnusedMethod") // Jackson reads its annotation.
    boolean intervalIsBound();

    @JsonInclude(JsonInclude.Include.NON_EMPTY)
    @SuppressWarnings("UnusedMethod")
    Map<String, Long> values();
  }

  private Json() {}
}
