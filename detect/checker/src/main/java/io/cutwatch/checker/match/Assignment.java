package io.cutwatch.checker.match;

import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.model.WatchSpec;
import java.util.Objects;

/**
 * A watch, and which of so many shares of its instances a checker has.
 *
 * @param id the ledger's, by which a base knows the watch
 */
public record Assignment(WatchSpec spec, long id, int share, int shares) {
  public Assignment {
    Objects.checkIndex(share, shares);
  }

  public Assignment(WatchSpec spec, int share, int shares) {
    this(spec, 0, share, shares);
  }

  public void save(Saver out) {
    Long since = spec.sinceMicros();
    out.put(spec.name()).put(spec.condition()).put(since != null).put(since == null ? 0 : since);
    out.put(id).put(share).put(shares);
  }

  public static Assignment load(Loader in) {
    String name = in.nextText();
    String condition = in.nextText();
    boolean limited = in.nextBoolean();
    long since = in.nextLong();
    WatchSpec spec = new WatchSpec(name, condition, limited ? since : null);
    return new Assignment(spec, in.nextLong(), in.nextInt(), in.nextInt());
  }
}
