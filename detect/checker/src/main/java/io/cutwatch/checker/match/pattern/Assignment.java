package io.cutwatch.checker.match.pattern;

import io.cutwatch.checker.index.ChangeLogs;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.model.Arming;
import io.cutwatch.model.Share;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.watch.ConditionParser;
import io.cutwatch.watch.KeyParts;
import io.cutwatch.watch.Term;
import io.cutwatch.watch.Variable;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An arming of a watch, and which of so many shares of its instances a checker has.
 *
 * @param part which of so many parts of that share a shard has. Checkers may differ in their parts
 */
public record Assignment(Arming arming, int share, int shares, int part, int parts) {
  public Assignment {
    Objects.checkIndex(share, shares);
    Objects.checkIndex(part, parts);
  }

  public Assignment(Arming arming, int share, int shares) {
    this(arming, share, shares, 0, 1);
  }

  /** For a watch's current arming, with the ledger's id, by which a base knows it. */
  public Assignment(WatchSpec spec, long id, int share, int shares) {
    this(new Arming(id, spec, null), share, shares);
  }

  public Assignment(WatchSpec spec, int share, int shares) {
    this(spec, 0, share, shares);
  }

  public WatchSpec spec() {
    return arming.spec();
  }

  /** What the checker and its findings call it. */
  public String key() {
    return arming.key();
  }

  /** Whether the other is of the same arming, and has no instance that this lacks. */
  public boolean contains(Assignment other) {
    return arming.equals(other.arming)
        && new Share(share, shares).contains(new Share(other.share, other.shares));
  }

  /** One of so many parts of this share. */
  public Assignment part(int number, int count) {
    return new Assignment(arming, share, shares, number, count);
  }

  /** Whether the checker has the instances whose hash is this, or whose key has this route. */
  public boolean owns(long hash) {
    return hasBucket(Math.floorMod(hash, ChangeLogs.BUCKETS))
        && (shares == 1 || Math.floorMod(hash / ChangeLogs.BUCKETS, shares) == share);
  }

  public boolean hasBucket(int bucket) {
    return bucket % parts == part;
  }

  /** Whether each of its parts would have only some of its flags' changes to take. */
  public boolean dividesByKey() {
    List<Term> terms = ConditionParser.parse(spec().condition()).sides().toList();
    // With two key variables, the bindings of one instance could fall into different parts.
    // Changes are routed by their whole keys, which say nothing of a variable within one.
    return terms.stream().noneMatch(term -> term.key() instanceof KeyParts)
        && terms.stream().map(Term::key).filter(Variable.class::isInstance).distinct().count() == 1;
  }

  public void save(Saver out) {
    saveOptional(out.put(spec().name()).put(spec().condition()), spec().sinceMicros());
    saveOptional(out.put(arming.id()), arming.untilMicros());
    out.put(share).put(shares);
  }

  public static Assignment load(Loader in) {
    WatchSpec spec = new WatchSpec(in.nextText(), in.nextText(), loadOptional(in));
    Arming arming = new Arming(in.nextLong(), spec, loadOptional(in));
    return new Assignment(arming, in.nextInt(), in.nextInt());
  }

  private static void saveOptional(Saver out, @Nullable Long value) {
    out.put(value != null);
    if (value != null) {
      out.put(value);
    }
  }

  private static @Nullable Long loadOptional(Loader in) {
    return in.nextBoolean() ? in.nextLong() : null;
  }
}
