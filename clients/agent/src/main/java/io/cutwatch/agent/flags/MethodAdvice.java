package io.cutwatch.agent.flags;

import static net.bytebuddy.implementation.bytecode.assign.Assigner.Typing.DYNAMIC;

import io.cutwatch.agent.hooks.RuleHook;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import net.bytebuddy.asm.Advice;
import net.bytebuddy.asm.AsmVisitorWrapper;
import net.bytebuddy.description.method.MethodDescription;
import net.bytebuddy.matcher.ElementMatchers;
import org.jspecify.annotations.Nullable;

/** The code that is copied into a method that has rules. */
final class MethodAdvice {
  private MethodAdvice() {}

  static AsmVisitorWrapper of(MethodDescription method, int site) {
    return new AsmVisitorWrapper.ForDeclaredMethods()
        .invokable(
            ElementMatchers.<MethodDescription>hasMethodName(method.getInternalName())
                .and(ElementMatchers.hasDescriptor(method.getDescriptor())),
            Advice.withCustomMapping()
                .bind(Site.class, site)
                .to(method.isConstructor() ? OfConstructor.class : OfMethod.class));
  }

  @Retention(RetentionPolicy.RUNTIME)
  @interface Site {}

  static final class OfMethod {
    private OfMethod() {}

    @Advice.OnMethodEnter
    static @Nullable Object enter(
        @Site int site,
        @Advice.This(optional = true) Object self,
        @Advice.AllArguments Object[] arguments) {
      return RuleHook.instance.enter(site, self, arguments);
    }

    @Advice.OnMethodExit(onThrowable = Throwable.class)
    static void exit(
        @Site int site,
        @Advice.This(optional = true) Object self,
        @Advice.AllArguments Object[] arguments,
        @Advice.Return(typing = DYNAMIC) Object result,
        @Advice.Thrown Throwable thrown,
        @Advice.Enter Object entered) {
      RuleHook.instance.exit(site, self, arguments, result, thrown, entered);
    }
  }

  static final class OfConstructor {
    private OfConstructor() {}

    @Advice.OnMethodExit
    static void exit(
        @Site int site, @Advice.This Object self, @Advice.AllArguments Object[] arguments) {
      RuleHook.instance.exit(site, self, arguments, self, null, null);
    }
  }
}
