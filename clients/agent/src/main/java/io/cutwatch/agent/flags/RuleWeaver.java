package io.cutwatch.agent.flags;

import io.cutwatch.agent.flags.ConstantPool.Reference;
import io.cutwatch.agent.hooks.RuleHook;
import io.cutwatch.agent.rules.Moment;
import io.cutwatch.agent.rules.Rule;
import io.cutwatch.agent.weaving.Console;
import io.cutwatch.agent.weaving.Weaving;
import io.cutwatch.model.BadInputException;
import io.cutwatch.probe.Probe;
import java.io.IOException;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.security.ProtectionDomain;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import net.bytebuddy.asm.AsmVisitorWrapper;
import net.bytebuddy.description.method.MethodDescription;
import net.bytebuddy.description.type.TypeDescription;
import org.jspecify.annotations.Nullable;

/** Binds rules to the program's classes, and weaves them in as those are loaded. */
public final class RuleWeaver implements ClassFileTransformer {
  private final List<ActingRule> rules;
  private final Map<String, List<ActingRule>> byClass;
  private final List<ActingRule> ofFields;
  private final Set<String> fieldNames;
  private final Sites sites;

  private RuleWeaver(List<ActingRule> rules, Sites sites) {
    this.rules = rules;
    this.sites = sites;
    byClass = rules.stream().collect(Collectors.groupingBy(each -> each.rule.member().type()));
    ofFields = rules.stream().filter(each -> each.rule.moment() == Moment.WRITE).toList();
    fieldNames =
        ofFields.stream().map(each -> each.rule.member().name()).collect(Collectors.toSet());
  }

  public static void install(
      Instrumentation jvm, List<Rule> rules, Probe probe, ChangeListener listener) {
    Consumer<Class<?>> opener = type -> Weaving.open(jvm, type.getModule(), type.getPackageName());
    Map<List<Rule>, RuledFlag> flags = new HashMap<>();
    List<ActingRule> acting = new ArrayList<>();
    for (Rule rule : rules) {
      RuledFlag flag =
          flags.computeIfAbsent(
              rules.stream().filter(rule::sharesFlagWith).toList(),
              kin -> new RuledFlag(probe, kin, listener));
      acting.add(new ActingRule(rule, flag, operand -> new Reading(operand, opener)));
    }
    var weaver = new RuleWeaver(acting, new Sites(listener));
    RuleHook.instance = weaver.sites;
    weaver.bindWaitingRules(new Weaving(ClassLoader.getSystemClassLoader()));
    jvm.addTransformer(weaver, true);
    Weaving.reweave(jvm, weaver.byClass::containsKey);
    Runtime.getRuntime().addShutdownHook(new Thread(weaver::nameWaitingRules, "cutwatch-agent"));
  }

  @Override
  public byte @Nullable [] transform(
      @Nullable ClassLoader loader,
      @Nullable String path,
      @Nullable Class<?> redefined,
      @Nullable ProtectionDomain domain,
      byte[] bytes) {
    if (path == null || loader == null || loader == getClass().getClassLoader()) {
      return null;
    }
    String name = path.replace('/', '.');
    List<ActingRule> own = byClass.getOrDefault(name, List.of());
    try {
      List<Reference> fields =
          ofFields.isEmpty()
              ? List.of()
              : new ConstantPool(bytes)
                  .fields().stream().filter(field -> fieldNames.contains(field.name())).toList();
      return own.isEmpty() && fields.isEmpty()
          ? null
          : weave(new Weaving(loader, name, bytes), name, own, fields);
    } catch (RuntimeException | Error e) {
      for (List<ActingRule> struck : List.of(own, ofFields)) {
        struck.forEach(each -> each.flag.giveUp(each.rule, name + " cannot be changed: " + e));
      }
      return null;
    }
  }

  private byte @Nullable [] weave(
      Weaving classes, String name, List<ActingRule> own, List<Reference> fields) {
    Map<MethodDescription, List<ActingRule>> byMethod = new LinkedHashMap<>();
    for (ActingRule each : own) {
      MethodDescription method = bind(each, classes);
      if (method != null) {
        byMethod.computeIfAbsent(method, unused -> new ArrayList<>()).add(each);
      }
    }
    List<AsmVisitorWrapper> changes = new ArrayList<>();
    byMethod.forEach((method, its) -> changes.add(MethodAdvice.of(method, sites.numberOf(its))));
    Map<Reference, Integer> fieldSites = new HashMap<>();
    for (Reference field : fields) {
      List<ActingRule> its =
          ofFields.stream()
              .filter(each -> Targets.isField(each.rule.member(), field, classes))
              .toList();
      if (!its.isEmpty()) {
        fieldSites.put(field, sites.numberOf(its));
      }
    }
    if (!fieldSites.isEmpty()) {
      changes.add(new FieldWrites(fieldSites));
    }
    if (changes.isEmpty()) {
      return null;
    }
    bindWaitingRules(classes);
    return classes.weave(name, changes);
  }

  /** A rule binds once its class can be found, though the program may never come to load it. */
  private void bindWaitingRules(Weaving classes) {
    for (ActingRule each : rules) {
      if (each.flag.awaits(each.rule)) {
        bind(each, classes);
      }
    }
  }

  /** Returns the rule's method, if it has one and it is there. */
  private static @Nullable MethodDescription bind(ActingRule each, Weaving classes) {
    try {
      TypeDescription type = classes.type(each.rule.member().type());
      if (type == null) {
        return null;
      }
      MethodDescription method = null;
      if (each.rule.moment() == Moment.WRITE) {
        Targets.checkField(each.rule, type, classes);
      } else {
        method = Targets.method(each.rule, type);
      }
      each.flag.bound(each.rule);
      return method;
    } catch (BadInputException e) {
      each.flag.giveUp(each.rule, String.valueOf(e.getMessage()));
    } catch (IOException | RuntimeException e) {
      each.flag.giveUp(each.rule, "its class cannot be read: " + e);
    }
    return null;
  }

  private void nameWaitingRules() {
    for (List<ActingRule> ofClass : byClass.values()) {
      ofClass.stream()
          .filter(each -> each.flag.awaits(each.rule))
          .findFirst()
          .ifPresent(
              each ->
                  Console.warn(
                      each.rule.place() + ": this JVM had no class " + each.rule.member().type()));
    }
  }
}
