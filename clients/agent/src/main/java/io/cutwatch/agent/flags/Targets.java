package io.cutwatch.agent.flags;

import static net.bytebuddy.matcher.ElementMatchers.named;

import io.cutwatch.agent.rules.Member;
import io.cutwatch.agent.rules.Operand;
import io.cutwatch.agent.rules.Rule;
import io.cutwatch.agent.weaving.Weaving;
import io.cutwatch.model.BadInputException;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.bytebuddy.description.ModifierReviewable;
import net.bytebuddy.description.NamedElement;
import net.bytebuddy.description.field.FieldDescription;
import net.bytebuddy.description.method.MethodDescription;
import net.bytebuddy.description.type.TypeDefinition;
import net.bytebuddy.description.type.TypeDescription;
import org.jspecify.annotations.Nullable;

/** Finds what a rule names in its class. A {@link BadInputException} says why it cannot bind. */
final class Targets {
  private static final Set<String> INDIRECT_ACCESS =
      Set.of("newUpdater", "findVarHandle", "findStaticVarHandle", "objectFieldOffset");

  private static final String ATOMICS = "java.util.concurrent.atomic.";

  private Targets() {}

  static MethodDescription method(Rule rule, TypeDescription type) {
    Member member = rule.member();
    List<MethodDescription.InDefinedShape> namesakes =
        type.getDeclaredMethods().stream()
            .filter(method -> !method.isBridge())
            .filter(
                method ->
                    member.isConstructor()
                        ? method.isConstructor()
                        : method.getInternalName().equals(member.name()))
            .toList();
    if (namesakes.isEmpty()) {
      throw missing(member, "method", type, TypeDefinition::getDeclaredMethods);
    }
    var fitting = namesakes.stream().filter(method -> takes(method, member.parameters())).toList();
    if (fitting.size() != 1) {
      throw new BadInputException(
          namesakes.stream()
              .map(method -> member.name() + "(" + String.join(", ", parameters(method)) + ")")
              .collect(Collectors.joining(" or ", member + " must be written as ", "")));
    }
    MethodDescription method = fitting.get(0);
    if (method.isAbstract() || method.isNative()) {
      throw new BadInputException(member + " has no Java code; name a method that has");
    }
    int lastArgument = rule.operands().mapToInt(Operand::argument).max().orElse(0);
    if (lastArgument > method.getParameters().size()) {
      throw new BadInputException(member + " has no argument $" + lastArgument);
    }
    if (rule.uses(Operand.RESULT) && method.isMethod() && method.getDescriptor().endsWith(")V")) {
      throw new BadInputException(member + " has no $result");
    }
    checkThis(rule, method);
    return method;
  }

  private static BadInputException missing(
      Member member,
      String kind,
      TypeDescription type,
      Function<TypeDefinition, List<? extends NamedElement.WithRuntimeName>> members) {
    String advice =
        Stream.concat(
                Stream.<TypeDefinition>iterate(
                    type, Objects::nonNull, TypeDefinition::getSuperClass),
                type.getInterfaces().stream())
            .filter(
                each ->
                    members.apply(each).stream().anyMatch(it -> it.getName().equals(member.name())))
            .findFirst()
            .map(owner -> ", but inherits one from " + owner.asErasure().getName())
            .orElse("");
    return new BadInputException(
        member.type() + " declares no " + kind + " " + member.name() + advice);
  }

  private static List<String> parameters(MethodDescription method) {
    return method.getParameters().asTypeList().asErasures().stream()
        .map(TypeDescription::getActualName)
        .toList();
  }

  /** A rule may leave out a type's package and outer classes. */
  private static boolean takes(MethodDescription method, @Nullable List<String> written) {
    if (written == null) {
      return true;
    }
    List<String> actual = parameters(method);
    return actual.size() == written.size()
        && IntStream.range(0, actual.size())
            .allMatch(i -> dotted(actual.get(i)).endsWith(dotted(written.get(i))));
  }

  private static String dotted(String typeName) {
    return "." + typeName.replace('$', '.');
  }

  static void checkField(Rule rule, TypeDescription type, Weaving classes) throws IOException {
    Member member = rule.member();
    var fields = type.getDeclaredFields().filter(named(member.name()));
    if (fields.isEmpty()) {
      throw missing(member, "field", type, TypeDefinition::getDeclaredFields);
    }
    FieldDescription field = fields.getOnly();
    checkThis(rule, field);
    if (field.isFinal() && field.getType().asErasure().getName().startsWith(ATOMICS)) {
      throw new BadInputException(member + " is an atomic; name a method that changes it");
    }
    var constants = new ConstantPool(classes.files().locate(member.type()).resolve());
    if (constants.strings().contains(member.name())
        && constants.methods().stream().anyMatch(call -> INDIRECT_ACCESS.contains(call.name()))) {
      throw new BadInputException(
          member + " is written through a handle or an updater, which a rule cannot see");
    }
  }

  private static void checkThis(Rule rule, ModifierReviewable.OfByteCodeElement member) {
    if (member.isStatic() && rule.uses(Operand.THIS)) {
      throw new BadInputException(rule.member() + " is static, and has no $this");
    }
  }

  /** Code may reach a field by the name of a subclass. */
  static boolean isField(Member member, ConstantPool.Reference reference, Weaving classes) {
    if (!member.name().equals(reference.name())) {
      return false;
    }
    TypeDefinition type = classes.type(reference.owner().replace('/', '.'));
    while (type != null && type.getDeclaredFields().filter(named(member.name())).isEmpty()) {
      TypeDefinition parent = type.getSuperClass();
      type = parent == null ? null : classes.type(parent.asErasure().getName());
    }
    return type != null && type.asErasure().getName().equals(member.type());
  }
}
