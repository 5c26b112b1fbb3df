package io.cutwatch.cli.console;

import io.cutwatch.api.DebuggerException;
import io.cutwatch.api.Report;
import io.cutwatch.api.UnreachableException;
import io.cutwatch.launch.ExitStatus;
import io.cutwatch.model.RunError;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * How a wait for verdicts ended. Checkers that fail, as on full disks, end the wait but not the
 * command, since what they have committed can still be read.
 *
 * @param failure why the verdicts will not come
 */
public record WaitEnd(boolean settled, @Nullable DebuggerException failure) {
  /** For a wait that ran out of time, was given up, or was not needed. */
  public static final WaitEnd UNSETTLED = new WaitEnd(false, null);

  /** Throws if no node answers, since then nothing can be read either. */
  public static WaitEnd of(BooleanSupplier wait) {
    try {
      return new WaitEnd(wait.getAsBoolean(), null);
    } catch (UnreachableException e) {
      throw e;
    } catch (DebuggerException e) {
      return new WaitEnd(false, e);
    }
  }

  public boolean failed() {
    return failure != null;
  }

  public WaitEnd tellFailure() {
    if (failure != null) {
      Terminal.tell(String.valueOf(failure.getMessage()));
    }
    return this;
  }

  public void throwFailure() {
    if (failure != null) {
      throw failure;
    }
  }

  /** Every watch may have passed all the same, so the failure is an error of the report. */
  public Report addTo(Report report) {
    return failure == null
        ? report
        : report.withError(new RunError(RunError.DEBUGGER, String.valueOf(failure.getMessage())));
  }

  /** Of a report's statuses, only a detection's still stands after a failure. */
  public int exitStatus(int ofReport) {
    return failed() && ofReport != ExitStatus.DETECTED ? ExitStatus.FAILED : ofReport;
  }
}
