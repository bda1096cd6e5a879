package io.willow.plan.function;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import java.util.List;

/**
 * A user function that is resolved for one call.
 *
 * <p>Until the physical plan has a node for it, the call is an expression of {@link
 * ScalarFunction#USER_FUNCTION} whose last argument is a literal with this record. The optimizer
 * treats it like any function that may fail.
 *
 * @param constantArguments for each argument, whether the code may rely on it being constant
 * @param callId tells apart the calls of a function that is not deterministic; otherwise 0
 * @param mustBeStateless whether the query orders the input of the call. The plan does not keep
 *     that order, so the child process refuses a function that could depend on earlier rows
 */
public record UserFunction(
    String name,
    UserCode code,
    FunctionDescription description,
    List<Boolean> constantArguments,
    long callId,
    boolean mustBeStateless,
    Settings settings) {
  /**
   * @param memoryBytes the initial memory of the child process, or 0 for the default
   * @param timeoutSeconds the longest time for which a call may return no row
   * @param userName the job's user, followed by {@link #SESSION_SEPARATOR} and an id if the job
   *     belongs to a client's session. Workers of feature level 8 only compare it
   */
  public record Settings(String timeZone, long memoryBytes, long timeoutSeconds, String userName) {
    public static final String SESSION_SEPARATOR = "\n";

    /** Lets the jobs of one session share child processes, which otherwise serve one job. */
    public Settings withSession(String sessionId) {
      return new Settings(
          timeZone, memoryBytes, timeoutSeconds, userName + SESSION_SEPARATOR + sessionId);
    }
  }

  public static WillowException createNotAllowedError(String name) {
    return new WillowException(
        ErrorCode.PERMISSION_DENIED,
        "The function %s is user code, which this cluster does not allow. Start every host with 'willow cluster up --allow-user-code'"
            .formatted(name));
  }

  public boolean isDeterministic() {
    return description.isDeterministic();
  }

  @Override
  public String toString() {
    return name;
  }
}
