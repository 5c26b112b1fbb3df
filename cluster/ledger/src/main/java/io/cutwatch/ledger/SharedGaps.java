package io.cutwatch.ledger;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.DatabindContext;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import io.cutwatch.model.Gap;
import io.cutwatch.model.GapList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * A mix-in that writes a run's gaps once in a document, though every watch's list starts with them
 * and there may be one for each process. A list that starts with a number takes so many gaps from
 * the start of the list before it.
 */
interface SharedGaps {
  @JsonSerialize(using = Writer.class)
  @JsonDeserialize(using = Reader.class)
  List<Gap> gaps();

  /** The latest list of the document. */
  record Previous(List<Gap> gaps) {
    static List<Gap> in(DatabindContext document) {
      return document.getAttribute(Previous.class) instanceof Previous previous
          ? previous.gaps
          : List.of();
    }

    void keepIn(DatabindContext document) {
      document.setAttribute(Previous.class, this);
    }
  }

  /** Writes a list. */
  final class Writer extends JsonSerializer<List<Gap>> {
    @Override
    public void serialize(List<Gap> gaps, JsonGenerator out, SerializerProvider document)
        throws IOException {
      int shared = GapList.commonStart(Previous.in(document), gaps);
      out.writeStartArray();
      if (shared > 0) {
        out.writeNumber(shared);
      }
      for (Gap gap : gaps.subList(shared, gaps.size())) {
        document.defaultSerializeValue(gap, out);
      }
      out.writeEndArray();
      new Previous(gaps).keepIn(document);
    }
  }

  /** Reads a list. */
  final class Reader extends JsonDeserializer<List<Gap>> {
    @Override
    public List<Gap> deserialize(JsonParser in, DeserializationContext document)
        throws IOException {
      List<Gap> previous = Previous.in(document);
      int shared = 0;
      List<Gap> gaps = new ArrayList<>();
      while (in.nextToken() != JsonToken.END_ARRAY) {
        if (in.hasToken(JsonToken.VALUE_NUMBER_INT)) {
          shared = in.getIntValue();
        } else {
          gaps.add(document.readValue(in, Gap.class));
        }
      }
      List<Gap> kept =
          shared == previous.size() && gaps.isEmpty()
              ? previous
              : GapList.join(previous, shared, gaps);
      new Previous(kept).keepIn(document);
      return kept;
    }
  }
}
