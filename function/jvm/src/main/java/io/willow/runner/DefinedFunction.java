package io.willow.runner;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One call site of a function. Its first request has the constants that initialize it. */
final class DefinedFunction {
  /** A slow function returns the rows that it has, so that its task can reach a safe point. */
  private static final long MAX_BATCH_NANOS = 100_000_000;

  /** Reading the clock costs as much as a fast function. */
  private static final int MAX_ROWS_PER_CLOCK_READ = 16;

  private static final long SLOW_ROW_NANOS = 20_000;

  private final FunctionClass functionClass;
  private final @Nullable SqlType declaredType;
  private final List<Evaluator.Argument> parameters = new ArrayList<>();
  private @Nullable Evaluator evaluator;
  private SqlType resultType = SqlType.of(SqlType.Kind.VOID);

  DefinedFunction(ByteBuffer definition) {
    boolean mustBeStateless = definition.getInt() != 0;
    for (int remaining = definition.getInt(); remaining > 0; remaining--) {
      parameters.add(
          new Evaluator.Argument(SqlType.readType(definition), definition.getInt() != 0, null));
    }
    declaredType = definition.getInt() == 0 ? null : SqlType.readType(definition);
    functionClass = FunctionClass.loadClass(SqlType.readString(definition));
    if (mustBeStateless) {
      functionClass.checkStateless();
    }
  }

  void writeTraits(OutputBuffer reply) {
    reply
        .reserve(8)
        .putInt(functionClass.api() == FunctionClass.Api.HIVE_TABLE ? 1 : 0)
        .putInt(functionClass.isDeterministic() ? 1 : 0);
  }

  void writeResultType(ByteBuffer request, OutputBuffer reply) throws Exception {
    var _ = getEvaluator(readColumns(request));
    resultType.writeType(reply);
  }

  private ArgumentColumn[] readColumns(ByteBuffer request) {
    return parameters.stream()
        .map(parameter -> new ArgumentColumn(parameter.type(), request))
        .toArray(ArgumentColumn[]::new);
  }

  private Evaluator getEvaluator(ArgumentColumn[] columns) throws Exception {
    if (evaluator == null) {
      List<Evaluator.Argument> arguments = new ArrayList<>();
      for (Evaluator.Argument parameter : parameters) {
        arguments.add(
            parameter.isConstant()
                ? new Evaluator.Argument(
                    parameter.type(), true, columns[arguments.size()].readValue(0))
                : parameter);
      }
      Evaluator created = functionClass.createEvaluator(arguments, declaredType);
      resultType = created.getResultType();
      if (declaredType != null && !declaredType.hasSameEncoding(resultType)) {
        throw new UnusableFunctionException(
            "The class returns %s instead of the expected %s".formatted(resultType, declaredType));
      }
      evaluator = created;
    }
    return evaluator;
  }

  void evaluateRows(ByteBuffer request, int rowCount, int maxBytes, ResultColumn results)
      throws Exception {
    ArgumentColumn[] columns = readColumns(request);
    Evaluator function = getEvaluator(columns);
    results.reset(resultType);
    @Nullable Object[] arguments = new Object[columns.length];
    long startNanos = System.nanoTime();
    for (int row = 0, clockRow = 0; row < rowCount; row++) {
      for (int index = 0; index < columns.length; index++) {
        arguments[index] = columns[index].readValue(row);
      }
      if (!results.tryAppend(function.evaluate(arguments), maxBytes)) {
        return;
      }
      if (row == clockRow) {
        long elapsedNanos = System.nanoTime() - startNanos;
        if (elapsedNanos > MAX_BATCH_NANOS) {
          return;
        }
        clockRow += elapsedNanos > SLOW_ROW_NANOS * (row + 1) ? 1 : MAX_ROWS_PER_CLOCK_READ;
      }
    }
  }

  void close() throws Exception {
    if (evaluator != null) {
      evaluator.close();
    }
  }
}
