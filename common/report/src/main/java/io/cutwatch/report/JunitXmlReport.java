package io.cutwatch.report;

import io.cutwatch.api.Report;
import io.cutwatch.api.Result;
import io.cutwatch.api.WatchReport;
import io.cutwatch.model.RunError;
import java.io.StringWriter;
import java.util.List;
import javax.xml.stream.XMLOutputFactory;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamWriter;

/**
 * A report as JUnit XML: a test for each watch, which fails or errs by its {@link Result}. Each
 * {@link RunError} is one more test that errs.
 */
public final class JunitXmlReport {
  private static final String CUT_SHORT = "the run was cut short";

  private JunitXmlReport() {}

  public static String of(Report report) {
    List<RunError> errors = errorsOf(report);
    StringWriter text = new StringWriter();
    try {
      XMLStreamWriter xml = XMLOutputFactory.newDefaultFactory().createXMLStreamWriter(text);
      xml.writeStartDocument("UTF-8", "1.0");
      xml.writeCharacters("\n");
      xml.writeStartElement("testsuite");
      xml.writeAttribute("name", "cutwatch " + SafeText.of(report.run()));
      xml.writeAttribute("tests", Integer.toString(report.watches().size() + errors.size()));
      xml.writeAttribute("failures", Long.toString(count(report, Result.FAILED)));
      xml.writeAttribute("errors", Long.toString(count(report, Result.INCOMPLETE) + errors.size()));
      xml.writeAttribute("skipped", "0");
      xml.writeCharacters("\n");
      for (WatchReport watch : report.watches()) {
        testCase(watch, xml);
      }
      for (RunError error : errors) {
        startTestCase(error.subject(), xml);
        problem("error", SafeText.of(error.message()), xml);
        endTestCase(SafeText.of(error.message()), xml);
      }
      xml.writeEndDocument();
      xml.close();
    } catch (XMLStreamException e) {
      throw new IllegalStateException("writing XML to memory failed", e);
    }
    return text + "\n";
  }

  /** Every watch can pass in a run that was cut short, if each is expected to be detected. */
  private static List<RunError> errorsOf(Report report) {
    return report.cutShort() && report.errors().isEmpty() && report.result() == Result.PASSED
        ? List.of(new RunError(RunError.PROGRAM, CUT_SHORT))
        : report.errors();
  }

  private static void startTestCase(String name, XMLStreamWriter xml) throws XMLStreamException {
    xml.writeStartElement("testcase");
    // CI servers follow a test from build to build by this name, so the run's name stays out.
    xml.writeAttribute("classname", "cutwatch");
    xml.writeAttribute("name", SafeText.of(name));
  }

  private static void testCase(WatchReport watch, XMLStreamWriter xml) throws XMLStreamException {
    startTestCase(watch.name(), xml);
    switch (watch.result()) {
      case FAILED ->
          problem(
              "failure",
              watch.expect() == null
                  ? Units.count(watch.failingCount(), "detection")
                  : "expected to be detected, but never held",
              xml);
      case INCOMPLETE ->
          problem(
              "error",
              "incomplete: "
                  + (watch.gaps().isEmpty() ? CUT_SHORT : Units.count(watch.gaps().size(), "gap")),
              xml);
      case PASSED -> xml.writeStartElement("system-out");
    }
    endTestCase(TextReport.of(watch), xml);
  }

  private static void endTestCase(String text, XMLStreamWriter xml) throws XMLStreamException {
    xml.writeCharacters(text);
    xml.writeEndElement();
    xml.writeEndElement();
    xml.writeCharacters("\n");
  }

  private static void problem(String element, String message, XMLStreamWriter xml)
      throws XMLStreamException {
    xml.writeStartElement(element);
    xml.writeAttribute("message", message);
  }

  private static long count(Report report, Result result) {
    return report.watches().stream().filter(w -> w.result() == result).count();
  }
}
