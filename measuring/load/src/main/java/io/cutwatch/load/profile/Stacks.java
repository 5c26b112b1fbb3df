package io.cutwatch.load.profile;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * What a JVM's threads were found doing, by their roles. Places are named by the code itself, so no
 * list of them can go stale.
 *
 * @param samples by the package that was computing
 * @param diskSeconds by the method that waited for a disk
 * @param waitSeconds by the method that waited for anything else
 */
public record Stacks(
    Map<String, Map<String, Double>> samples,
    Map<String, Map<String, Double>> diskSeconds,
    Map<String, Map<String, Double>> waitSeconds) {
  private static final String OWN = "io.cutwatch.";
  private static final Pattern JDK = Pattern.compile("^(javax?|jdk|sun|com\\.sun)\\.");

  Stacks() {
    this(new TreeMap<>(), new TreeMap<>(), new TreeMap<>());
  }

  /** The JDK's work counts for its caller. {@code methods} has the innermost first. */
  void addSample(String role, List<String> methods) {
    String method =
        methods.stream().filter(each -> !JDK.matcher(each).find()).findFirst().orElse("java");
    String part =
        Arrays.stream(method.replace(OWN, "").split("\\.", -1))
            .takeWhile(name -> Character.isLowerCase(name.charAt(0)))
            .limit(method.startsWith("org.apache.") ? 3 : 2)
            .collect(Collectors.joining("."));
    add(samples, role, part, 1);
  }

  /** A wait with none of the product's code on its stack is that of an idle pool. */
  void addWait(String role, List<String> methods, boolean forDisk, double seconds) {
    methods.stream()
        .filter(method -> method.startsWith(OWN))
        .findFirst()
        .map(method -> method.replaceFirst("^([a-z]\\w*\\.)+", ""))
        .ifPresent(method -> add(forDisk ? diskSeconds : waitSeconds, role, method, seconds));
  }

  private static void add(
      Map<String, Map<String, Double>> sums, String role, String place, double amount) {
    sums.computeIfAbsent(role, first -> new TreeMap<>()).merge(place, amount, Double::sum);
  }
}
