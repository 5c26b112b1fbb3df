package io.cutwatch.node.peers;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.store.StoreStatus;
import io.cutwatch.store.StoreStatus.Lack;
import io.cutwatch.wire.Address;
import io.cutwatch.wire.Placement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Group 0 belongs on the two others, and the rest on the node that is in doubt. */
class StockTest {
  private static final Address NODE = Address.parse("node:1");
  private static final Address FIRST = Address.parse("first:1");
  private static final Address SECOND = Address.parse("second:1");
  private static final long OF_GROUP_ZERO = 4;
  private static final Stock FILLED = new Stock(Set.of(0), List.of(), false);

  private final Map<Address, Stock> stocks =
      new HashMap<>(Map.of(NODE, ownStock(1, false), FIRST, FILLED, SECOND, FILLED));

  @Test
  void aGroupThatBelongsElsewhereMustBeOnTwoStores() {
    stocks.put(SECOND, lacking(true));
    assertThat(makeUp()).isFalse();

    stocks.put(NODE, ownStock(0, false));
    assertThat(makeUp()).as("if it belongs here").isTrue();
  }

  @Test
  void aHoleThatNobodyCanFillIsNotWaitedFor() {
    stocks.put(SECOND, lacking(false));

    assertThat(makeUp()).isTrue();
  }

  @Test
  void oneThatCanBeFilledIsThoughTheGroupBelongsOnTheNode() {
    stocks.put(NODE, ownStock(0, false));
    stocks.put(SECOND, lacking(true, /* isHole= */ true));

    assertThat(makeUp()).isFalse();
  }

  @Test
  void thoseStoresMustHaveHeardAllButTheNode() {
    stocks.put(SECOND, new Stock(Set.of(0), List.of(FIRST.store().toString()), false));
    assertThat(makeUp()).isFalse();

    stocks.put(SECOND, new Stock(Set.of(0), List.of(NODE.store().toString()), false));
    assertThat(makeUp()).isTrue();
  }

  @Test
  void noOtherStoreMayHavePagesThatItCannotOfferYet() {
    stocks.put(NODE, ownStock(0, true));
    assertThat(makeUp()).isTrue();

    stocks.put(SECOND, new Stock(Set.of(0), List.of(), true));
    assertThat(makeUp()).isFalse();

    stocks.remove(SECOND);
    assertThat(makeUp()).as("if it does not say").isFalse();
  }

  @Test
  void norAFileThatItCannotRead() {
    var doubts = new StoreStatus.Doubts(List.of(), List.of("pages-0"));
    var status =
        new StoreStatus(0, 0, 0, 0, StoreStatus.Share.NONE, null, doubts, 1, false, List.of());
    stocks.put(NODE, ownStock(0, false));
    stocks.put(SECOND, Stock.of(status));

    assertThat(makeUp()).isFalse();
  }

  private boolean makeUp() {
    return Stock.makeUpFor(NODE, List.of(NODE, FIRST, SECOND), stocks);
  }

  private static Stock ownStock(int firstGroup, boolean hasUnoffered) {
    var groups = IntStream.range(firstGroup, Placement.GROUPS).boxed().collect(Collectors.toSet());
    return new Stock(groups, List.of(), hasUnoffered);
  }

  private static Stock lacking(boolean offered) {
    return lacking(offered, !offered);
  }

  private static Stock lacking(boolean offered, boolean isHole) {
    var share =
        new StoreStatus.Share(Set.of(0), List.of(new Lack("run", OF_GROUP_ZERO, offered, isHole)));
    return Stock.of(
        new StoreStatus(0, 0, 0, 0, share, null, StoreStatus.Doubts.NONE, 0, false, List.of()));
  }
}
