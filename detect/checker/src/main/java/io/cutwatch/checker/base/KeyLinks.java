package io.cutwatch.checker.base;

import io.cutwatch.watch.Condition;
import io.cutwatch.watch.KeyParts;
import io.cutwatch.watch.Names;
import io.cutwatch.watch.Operand;
import io.cutwatch.watch.Variable;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What ties the keys of one local part together: parts that they share, and orders between them. A
 * base counts no combination that breaks a link, or keys that stay raised would be paired with all.
 */
final class KeyLinks {
  private final List<List<Operand>> keys;
  private final List<Operand> parts;
  private final List<Condition.Order> orders;
  private final boolean any;

  KeyLinks(List<Operand> operands, List<Condition.Order> allOrders) {
    keys = operands.stream().map(KeyParts::partsOf).toList();
    parts = keys.stream().flatMap(List::stream).toList();
    orders =
        allOrders.stream()
            .filter(order -> order.right() != null && parts.containsAll(order.variables()))
            .toList();
    any = keys.size() > 1 && (parts.size() > keys.size() || !orders.isEmpty());
  }

  boolean areAny() {
    return any;
  }

  /** Adds nothing if there are none, and nothing that depends on the variables' names. */
  void spell(Packing out) {
    if (any) {
      keys.forEach(key -> out.number(key.size()));
      parts.forEach(p -> out.text(p instanceof Variable ? "$" + parts.indexOf(p) : p.toString()));
      for (Condition.Order order : orders) {
        order.variables().forEach(variable -> out.number(parts.indexOf(variable)));
        out.text(order.relation().toString()).signed(order.constant());
      }
    }
  }

  /**
   * At least those of the raised keys that can be the key with this number.
   *
   * @param chosen the values of other keys, by their numbers
   */
  Collection<String> candidates(int key, Map<Integer, String> chosen, RaisedKeys raised) {
    Map<Operand, String> values = new HashMap<>();
    chosen.forEach(
        (other, text) -> {
          List<Operand> shape = keys.get(other);
          List<String> texts = RaisedKeys.split(text, shape.size());
          for (int place = 0; place < texts.size(); place++) {
            if (shape.get(place) instanceof Variable) {
              values.put(shape.get(place), texts.get(place));
            }
          }
        });
    List<Operand> shape = keys.get(key);
    List<@Nullable String> fixed = new ArrayList<>();
    shape.forEach(part -> fixed.add(values.get(part)));
    for (Condition.Order order : orders) {
      for (Variable own : order.variables()) {
        String other = values.get(own.equals(order.left()) ? order.right() : order.left());
        if (other != null && shape.contains(own)) {
          return ordered(
              order, own, Names.wholeNumber(other), raised.sorted(fixed, shape.indexOf(own)));
        }
      }
    }
    return raised.sorted(fixed, -1).values().stream().flatMap(Collection::stream).toList();
  }

  /** Goes in from the end at which the order holds, until it fails. */
  private static List<String> ordered(
      Condition.Order order,
      Variable own,
      @Nullable Long other,
      NavigableMap<Long, Set<String>> sorted) {
    if (other == null) {
      return List.of();
    }
    boolean onLeft = own.equals(order.left());
    boolean smallHolds = onLeft == order.relation().holds(0, 1, 0);
    return (smallHolds ? sorted : sorted.descendingMap())
        .entrySet().stream()
            .takeWhile(
                each ->
                    onLeft ? order.holds(each.getKey(), other) : order.holds(other, each.getKey()))
            .flatMap(each -> each.getValue().stream())
            .toList();
  }
}
