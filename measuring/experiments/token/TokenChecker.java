package io.cutwatch.benchmarks.checker;

import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * One checker of Garg and Chase's algorithm, for {@code ALL flag@*}. While it holds the token it
 * advances its shard's processes, and then passes it to a checker with a process that must advance.
 *
 * <p>It keeps the join of all the tokens that it has seen, and sends that as a new token when none
 * has come for a while. It has no thread or clock of its own.
 */
final class TokenChecker {
  interface Network {
    void send(int checker, Token token);
  }

  private final Shard shard;
  private final int index;
  private final int checkers;
  private final long patienceNanos;
  private final Network network;
  private final Token token;
  private boolean holds;
  private long lastHeldNanos;

  TokenChecker(
      Histories histories,
      String flag,
      int index,
      int checkers,
      long patienceNanos,
      Network network) {
    shard = new Shard(histories, flag, index, checkers);
    this.index = index;
    this.checkers = checkers;
    this.patienceNanos = patienceNanos;
    this.network = network;
    token = new Token(histories.count());
    holds = index == 0;
  }

  void read(int[] lengths) {
    shard.read(lengths);
  }

  void receive(Token arrived) {
    holds |= arrived.serial > token.serial;
    token.join(arrived);
  }

  void step(long nowNanos) {
    holds |= nowNanos - lastHeldNanos > patienceNanos;
    if (!holds) {
      return;
    }
    lastHeldNanos = nowNanos;
    shard.advance(token);
    if (isDecided()) {
      return;
    }
    int next = nextWith(token::isBehind);
    if (next == index && !has(index, token::isDown)) {
      next = nextWith(token::isDown);
    }
    if (next != index) {
      token.serial++;
      holds = false;
      network.send(next, token.copy());
    }
  }

  /** The next checker round the ring that has such a process, or this one if no other has. */
  private int nextWith(IntPredicate test) {
    int next = (index + 1) % checkers;
    while (next != index && !has(next, test)) {
      next = (next + 1) % checkers;
    }
    return next;
  }

  private boolean has(int checker, IntPredicate test) {
    for (int process = checker; process < token.needed.length; process += checkers) {
      if (test.test(process)) {
        return true;
      }
    }
    return false;
  }

  boolean isDecided() {
    return holds && (token.exhausted || token.matches());
  }

  /**
   * Once decided: the earliest match's interval numbers, or none if there is no match. The shards
   * that number them must have read as far as the token.
   */
  List<Long> answer(List<TokenChecker> all) {
    return IntStream.range(0, token.exhausted ? 0 : token.needed.length)
        .mapToObj(p -> all.get(Shard.of(p, checkers)).shard.intervalAt(p, token.scanned[p]))
        .toList();
  }
}
