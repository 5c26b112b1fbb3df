package io.cutwatch.agent.flags;

import io.cutwatch.agent.flags.ConstantPool.Reference;
import io.cutwatch.agent.hooks.RuleHook;
import java.lang.invoke.MethodType;
import java.util.Map;
import net.bytebuddy.asm.AsmVisitorWrapper;
import net.bytebuddy.description.field.FieldDescription;
import net.bytebuddy.description.field.FieldList;
import net.bytebuddy.description.method.MethodList;
import net.bytebuddy.description.type.TypeDescription;
import net.bytebuddy.implementation.Implementation;
import net.bytebuddy.jar.asm.ClassVisitor;
import net.bytebuddy.jar.asm.MethodVisitor;
import net.bytebuddy.jar.asm.Opcodes;
import net.bytebuddy.jar.asm.Type;
import net.bytebuddy.pool.TypePool;
import net.bytebuddy.utility.OpenedClassReader;

/** Puts a call of the hook before each write of some fields. */
final class FieldWrites extends AsmVisitorWrapper.AbstractBase {
  private static final String CONSTRUCTOR = "<init>";

  /** A copy of the object and of a long, and the site. */
  private static final int ADDED_STACK = 4;

  private final Map<Reference, Integer> sites;

  FieldWrites(Map<Reference, Integer> sites) {
    this.sites = sites;
  }

  @Override
  public ClassVisitor wrap(
      TypeDescription type,
      ClassVisitor next,
      Implementation.Context context,
      TypePool types,
      FieldList<FieldDescription.InDefinedShape> fields,
      MethodList<?> methods,
      int writerFlags,
      int readerFlags) {
    return new ClassVisitor(OpenedClassReader.ASM_API, next) {
      @Override
      public MethodVisitor visitMethod(
          int access, String name, String descriptor, String signature, String[] exceptions) {
        return new Body(
            super.visitMethod(access, name, descriptor, signature, exceptions),
            name.equals(CONSTRUCTOR));
      }
    };
  }

  private final class Body extends MethodVisitor {
    /** The JVM lets no method see an object before its superclass's constructor has run. */
    private int constructorCallsAwaited;

    Body(MethodVisitor next, boolean isConstructor) {
      super(OpenedClassReader.ASM_API, next);
      constructorCallsAwaited = isConstructor ? 1 : 0;
    }

    @Override
    public void visitTypeInsn(int opcode, String type) {
      if (opcode == Opcodes.NEW && constructorCallsAwaited > 0) {
        constructorCallsAwaited++;
      }
      super.visitTypeInsn(opcode, type);
    }

    @Override
    public void visitMethodInsn(
        int opcode, String owner, String name, String descriptor, boolean isInterface) {
      if (name.equals(CONSTRUCTOR) && constructorCallsAwaited > 0) {
        constructorCallsAwaited--;
      }
      super.visitMethodInsn(opcode, owner, name, descriptor, isInterface);
    }

    @Override
    public void visitFieldInsn(int opcode, String owner, String name, String descriptor) {
      Integer site = sites.get(new Reference(owner, name));
      if (site != null && (opcode == Opcodes.PUTFIELD || opcode == Opcodes.PUTSTATIC)) {
        pushObjectAndValue(descriptor, opcode == Opcodes.PUTFIELD && constructorCallsAwaited == 0);
        super.visitLdcInsn(site);
        callStatic(RuleHook.class, "beforeWrite", "(Ljava/lang/Object;Ljava/lang/Object;I)V");
      }
      super.visitFieldInsn(opcode, owner, name, descriptor);
    }

    private void pushObjectAndValue(String descriptor, boolean hasObject) {
      boolean isWide = Type.getType(descriptor).getSize() == 2;
      if (!hasObject) {
        emit(isWide ? Opcodes.DUP2 : Opcodes.DUP);
      } else if (isWide) {
        // o V, to V o, to o o V, to o V o V
        emit(Opcodes.DUP2_X1, Opcodes.POP2, Opcodes.DUP_X2, Opcodes.DUP_X2, Opcodes.POP);
        emit(Opcodes.DUP2_X1);
      } else {
        emit(Opcodes.DUP2);
      }
      if (descriptor.length() == 1) {
        MethodType primitive = MethodType.fromMethodDescriptorString("()" + descriptor, null);
        Class<?> box = primitive.wrap().returnType();
        callStatic(box, "valueOf", "(" + descriptor + ")" + box.descriptorString());
      }
      if (!hasObject) {
        emit(Opcodes.ACONST_NULL, Opcodes.SWAP);
      }
    }

    private void emit(int... opcodes) {
      for (int opcode : opcodes) {
        super.visitInsn(opcode);
      }
    }

    private void callStatic(Class<?> owner, String name, String descriptor) {
      super.visitMethodInsn(
          Opcodes.INVOKESTATIC, Type.getInternalName(owner), name, descriptor, false);
    }

    @Override
    public void visitMaxs(int maxStack, int maxLocals) {
      super.visitMaxs(maxStack + ADDED_STACK, maxLocals);
    }
  }
}
