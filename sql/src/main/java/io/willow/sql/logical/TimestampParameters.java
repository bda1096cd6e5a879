package io.willow.sql.logical;

import io.willow.columnar.DataType;
import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.plan.expression.Expression;
import io.willow.plan.expression.Expression.Literal;
import io.willow.sql.logical.TimestampFlow.Partner;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Infers the types of {@code java.sql.Timestamp} parameters. Such a value is an instant for a
 * TIMESTAMP, and the caller's local time for a TIMESTAMP_NTZ or a DATE. The driver cannot know
 * which applies, so it sends the local time with its offset.
 *
 * <p>A statement is bound with instants first. If values that derive from some parameters are
 * combined with local types, it is bound again with local times for those parameters.
 */
public final class TimestampParameters {
  private static final Pattern DRIVER_FORMAT =
      Pattern.compile(
          "(\\d{4}-\\d\\d-\\d\\d) (\\d\\d:\\d\\d:\\d\\d\\.\\d{6}) UT([-+]\\d\\d(?::\\d\\d){1,2})");
  private static final TimestampParameters NONE = new TimestampParameters(Set.of(), null);
  private static final ScopedValue<TimestampParameters> CURRENT = ScopedValue.newInstance();

  /** A parameter with the offset of its literal in the statement. */
  record Parameter(int offset, String text) {}

  private final Set<Parameter> localParameters;
  private final @Nullable TimestampFlow flow;

  private TimestampParameters(Set<Parameter> localParameters, @Nullable TimestampFlow flow) {
    this.localParameters = localParameters;
    this.flow = flow;
  }

  /** Calls {@code planner}, which binds {@code sql}, until each parameter has its type. */
  public static <T> T planWithInferredTypes(Stream<String> texts, Supplier<T> planner) {
    if (texts.noneMatch(text -> text.contains(" UT+") || text.contains(" UT-"))) {
      return planner.get();
    }
    TimestampFlow flow = new TimestampFlow();
    T plan = new TimestampParameters(Set.of(), flow).runInScope(planner);
    Set<Parameter> localParameters = selectLocalParameters(flow.listUses(), flow.usesSessionDays());
    return localParameters.isEmpty()
        ? plan
        : new TimestampParameters(localParameters, null).runInScope(planner);
  }

  public static TimestampParameters getCurrent() {
    return CURRENT.orElse(NONE);
  }

  public <T> T runInScope(Supplier<T> action) {
    return ScopedValue.where(CURRENT, this).call(action::get);
  }

  /** Passes the flow to {@code recorder} while types are being inferred. */
  public static void recordFlow(Consumer<TimestampFlow> recorder) {
    if (getCurrent().flow instanceof TimestampFlow flow) {
      recorder.accept(flow);
    }
  }

  /** Returns whether {@code value} is a constant that derives from a parameter of unknown type. */
  public static boolean isUndecidedConstant(Expression value) {
    return getCurrent().flow instanceof TimestampFlow flow
        && Expressions.findColumns(value).isEmpty()
        && !flow.findParameters(value).isEmpty();
  }

  /** Returns {@code cast}, the cast of {@code source}, unless that is a parameter. */
  public static Expression bindLiteral(int offset, Expression source, Expression cast) {
    if (!(source instanceof Literal(String text, _))
        || !cast.type().equals(DataType.TIMESTAMP)
        || !(parseParameter(source, /* isLocal= */ true) instanceof Literal local)
        || !(parseParameter(source, /* isLocal= */ false) instanceof Literal instant)) {
      return cast;
    }
    Parameter parameter = new Parameter(offset, text);
    if (getCurrent().localParameters.contains(parameter)) {
      return local;
    }
    // With the session's own offset, both types have the same meaning.
    if (!local.equals(Expressions.createCast(instant, DataType.TIMESTAMP_NTZ))) {
      recordFlow(flow -> flow.addParameter(instant, parameter));
    }
    return instant;
  }

  /**
   * Returns the local time or the instant of {@code source}, or null if it is no parameter's text.
   */
  public static @Nullable Literal parseParameter(Expression source, boolean isLocal) {
    if (!(source instanceof Literal(String text, _))) {
      return null;
    }
    Matcher matcher = DRIVER_FORMAT.matcher(text);
    if (!matcher.matches()) {
      return null;
    }
    try {
      OffsetDateTime time =
          OffsetDateTime.parse(matcher.group(1) + "T" + matcher.group(2) + matcher.group(3));
      return isLocal
          ? new Literal(time.toLocalDateTime(), DataType.TIMESTAMP_NTZ)
          : new Literal(
              LocalDateTime.ofInstant(time.toInstant(), ZoneOffset.UTC), DataType.TIMESTAMP);
    } catch (DateTimeParseException _) {
      return null;
    }
  }

  public static boolean isLocal(DataType type) {
    return type.equals(DataType.TIMESTAMP_NTZ) || type.equals(DataType.DATE);
  }

  /** Parameters that are combined with each other get the same type. */
  private static Set<Parameter> selectLocalParameters(
      List<TimestampFlow.Use> uses, boolean usesSessionDays) {
    List<TimestampFlow.Use> groups = new ArrayList<>();
    for (TimestampFlow.Use use : uses) {
      for (int index = groups.size() - 1; index >= 0; index--) {
        if (!Collections.disjoint(use.parameters(), groups.get(index).parameters())) {
          TimestampFlow.Use other = groups.remove(index);
          use.parameters().addAll(other.parameters());
          use.partners().addAll(other.partners());
        }
      }
      groups.add(use);
    }
    Set<Parameter> localParameters = new HashSet<>();
    for (TimestampFlow.Use group : groups) {
      Set<Partner> partners = group.partners();
      if (partners.contains(Partner.LOCAL_TIME) && partners.contains(Partner.STORED_INSTANT)) {
        throw new WillowException(
            ErrorCode.INVALID_QUERY,
            "The Timestamp parameter %s is ambiguous: it is combined with both a TIMESTAMP and a TIMESTAMP_NTZ. Pass an Instant or a LocalDateTime"
                .formatted(group.parameters().iterator().next().text()));
      }
      if (partners.contains(Partner.LOCAL_TIME)
          || (!usesSessionDays && partners.equals(Set.of(Partner.DATE)))) {
        localParameters.addAll(group.parameters());
      }
    }
    return localParameters;
  }
}
