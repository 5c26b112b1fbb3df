package io.cutwatch.node.requests;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutwatch.ledger.Command;
import io.cutwatch.ledger.LedgerView;
import io.cutwatch.ledger.Run;
import io.cutwatch.ledger.RunWatch;
import io.cutwatch.model.BadInputException;
import io.cutwatch.model.RunFacts;
import io.cutwatch.model.WatchSpec;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Refuses to let the ledger's catalog outgrow the heap, where every run stays until it is deleted.
 * Like {@link ExpansionLimit}, it is no rule of the ledger. Each check returns a wrapper for the
 * request's command, by which the ledger refuses it if others have taken its room meanwhile.
 */
final class CatalogLimit {
  /** Once in the catalog, and three times in the buffers of a snapshot. */
  private static final int COPIES_OF_TEXT = 4;

  /** A checker has it too: parsed, in its terms' names and in its own snapshot. */
  private static final int COPIES_OF_A_CONDITION = 8;

  private static final int ROSTER_NAME_BYTES = 64;
  private static final int HISTORY_BYTES = 300;
  private static final int ARMING_BYTES = 600;
  private static final int KNOWN_VALUE_BYTES = 300;

  private final LedgerView ledger;
  private final long heapBytes;

  CatalogLimit(LedgerView ledger, long heapBytes) {
    this.ledger = ledger;
    this.heapBytes = heapBytes;
  }

  UnaryOperator<Command> checkStart(Command.StartRun start) {
    return checkOthers(
        start.run(), rosterBytes(start.roster()) + armingBytes(start.watches()), heapBytes / 5);
  }

  /** It has more room than a start, so that a run that was started can be finished. */
  UnaryOperator<Command> checkLateRoster(String run, @Nullable List<String> roster) {
    boolean isNew =
        roster != null
            && ledger.findRun(run).filter(known -> known.facts().roster() == null).isPresent();
    return isNew ? checkOthers(run, rosterBytes(roster), heapBytes / 4) : UnaryOperator.identity();
  }

  /** A client's repeat of a request that was carried out adds nothing. */
  UnaryOperator<Command> checkAdding(String run, List<WatchSpec> added) {
    long more = armingBytes(added);
    return check(
        () -> more + watchBytesBeside(run, added),
        more,
        heapBytes / 8,
        "watches",
        "remove a watch, delete a run,");
  }

  private long watchBytesBeside(String run, List<WatchSpec> added) {
    Set<String> names = added.stream().map(WatchSpec::name).collect(Collectors.toSet());
    long bytes = 0;
    for (Run each : ledger.runs()) {
      for (RunWatch watch : each.watches()) {
        if (!each.name().equals(run) || !names.contains(watch.name())) {
          bytes += armingBytes(watch.spec());
        }
      }
    }
    return bytes;
  }

  UnaryOperator<Command> checkRearming(WatchSpec rearmed) {
    LongSupplier bytes =
        () ->
            ledger.runs().stream()
                .flatMap(run -> run.watches().stream())
                .mapToLong(watch -> watch.earlier().size() * armingBytes(watch.spec()))
                .sum();
    return check(
        bytes,
        armingBytes(rearmed),
        heapBytes / 8,
        "earlier armings",
        "remove a re-armed watch, delete a run,");
  }

  /** One run's own size has limits of its own. */
  private UnaryOperator<Command> checkOthers(String name, long more, long limit) {
    LongSupplier bytes =
        () ->
            ledger.runs().stream()
                .filter(run -> !run.name().equals(name))
                .mapToLong(CatalogLimit::bytesOf)
                .sum();
    return check(bytes, more, limit, "processes and watches", "delete a run");
  }

  private UnaryOperator<Command> check(
      LongSupplier limited, long more, long limit, String what, String advice) {
    // Read first, so that what is added during the count is not missed.
    long addedBefore = ledger.catalogBytesEverAdded();
    long bytes = limited.getAsLong();
    if (bytes > limit) {
      throw new BadInputException(
          "the %s of the stored runs take %d MiB of a node's heap, and the limit is %d: %s or give the nodes more heap"
              .formatted(what, bytes >> 20, limit >> 20, advice));
    }
    return command -> new Command.IfCatalogRoom(command, more, addedBefore + limit - bytes);
  }

  private static long bytesOf(Run run) {
    long bytes = rosterBytes(run.facts().roster());
    for (RunFacts.Listed history : run.facts().listed()) {
      bytes += HISTORY_BYTES + bytesOf(history.process());
    }
    for (RunWatch watch : run.watches()) {
      bytes += (1L + watch.earlier().size()) * armingBytes(watch.spec());
    }
    return bytes;
  }

  private static long rosterBytes(@Nullable List<String> roster) {
    return roster == null
        ? 0
        : roster.stream().mapToLong(name -> ROSTER_NAME_BYTES + bytesOf(name)).sum();
  }

  private static long armingBytes(List<WatchSpec> watches) {
    return watches.stream().mapToLong(CatalogLimit::armingBytes).sum();
  }

  private static long armingBytes(WatchSpec watch) {
    return ARMING_BYTES
        + bytesOf(watch.name())
        + knownBytes(watch.known())
        + COPIES_OF_A_CONDITION * copyBytes(watch.condition());
  }

  private static long knownBytes(@Nullable List<Map<String, String>> known) {
    return known == null
        ? 0
        : known.stream()
            .mapToLong(entry -> (1L + entry.size()) * KNOWN_VALUE_BYTES + bytesOf(entry.toString()))
            .sum();
  }

  private static long bytesOf(String text) {
    return COPIES_OF_TEXT * copyBytes(text);
  }

  /** The larger of its two forms. One letter beyond Latin-1 doubles a whole string. */
  private static long copyBytes(String text) {
    boolean isCompact = text.chars().allMatch(letter -> letter <= 0xff);
    return Math.max(text.getBytes(UTF_8).length, (isCompact ? 1L : 2L) * text.length());
  }
}
