package io.cutwatch.cli.options;

import io.cutwatch.model.BadInputException;
import io.cutwatch.watch.Names;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** The name of a run, watch or process, in NFC as probes record it. */
public final class NameConverter implements ITypeConverter<String> {
  @Override
  public String convert(String text) {
    try {
      return Names.normalize(text, "the name");
    } catch (BadInputException e) {
      throw new TypeConversionException(e.getMessage());
    }
  }
}
