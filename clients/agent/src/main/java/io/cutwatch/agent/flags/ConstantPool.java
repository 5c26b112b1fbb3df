package io.cutwatch.agent.flags;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import net.bytebuddy.jar.asm.ClassReader;
import net.bytebuddy.utility.OpenedClassReader;

/** What a class refers to, which is far quicker to read than its code. */
final class ConstantPool {
  private static final int STRING = 8;
  private static final int FIELD = 9;
  private static final int METHOD = 10;

  private final ClassReader reader;
  private final char[] text;

  /** A field or a method. The owner's name has slashes. */
  record Reference(String owner, String name) {}

  ConstantPool(byte[] classFile) {
    reader = OpenedClassReader.of(classFile, /* experimental= */ true);
    text = new char[reader.getMaxStringLength()];
  }

  List<Reference> fields() {
    return items(FIELD, this::reference);
  }

  List<Reference> methods() {
    return items(METHOD, this::reference);
  }

  List<String> strings() {
    return items(STRING, at -> reader.readUTF8(at, text));
  }

  private Reference reference(int at) {
    int nameAndType = reader.getItem(reader.readUnsignedShort(at + 2));
    return new Reference(reader.readClass(at, text), reader.readUTF8(nameAndType, text));
  }

  private <T> List<T> items(int tag, IntFunction<T> itemAt) {
    List<T> items = new ArrayList<>();
    for (int number = 1; number < reader.getItemCount(); number++) {
      int at = reader.getItem(number);
      if (at > 0 && reader.readByte(at - 1) == tag) {
        items.add(itemAt.apply(at));
      }
    }
    return items;
  }
}
