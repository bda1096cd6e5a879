package io.willow.exec.function;

import io.willow.columnar.DataType;
import io.willow.exec.function.runtime.BoundCall;
import io.willow.exec.function.runtime.Invocation;
import io.willow.exec.function.runtime.RowFunction;
import io.willow.plan.function.JavaMethods;
import io.willow.plan.function.ScalarFunction;
import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The kernel of {@code reflect} and {@code try_reflect}. As in Spark, a method also gets NULLs. */
final class JavaMethodCall implements RowFunction.NullAware {
  private static final int NAME_COUNT = 2;

  private final List<DataType> argumentTypes;
  private final boolean returnsNullOnError;
  private @Nullable Method method;

  JavaMethodCall(BoundCall bound) {
    argumentTypes = bound.argumentTypes().subList(NAME_COUNT, bound.argumentTypes().size());
    returnsNullOnError = bound.function() == ScalarFunction.TRY_REFLECT;
  }

  @Override
  public void compute(Invocation call) {
    if (method == null) {
      method = JavaMethods.resolveMethod(call.getString(0), call.getString(1), argumentTypes);
    }
    @Nullable Object[] arguments = new Object[argumentTypes.size()];
    for (int index = 0; index < arguments.length; index++) {
      arguments[index] =
          call.isNull(NAME_COUNT + index) ? null : call.getObject(NAME_COUNT + index);
    }
    try {
      call.setString(String.valueOf(method.invoke(null, arguments)));
    } catch (ReflectiveOperationException | IllegalArgumentException failure) {
      if (failure.getCause() instanceof Error error) {
        throw error;
      }
      if (!returnsNullOnError) {
        throw new IllegalArgumentException(
            Arrays.asList(arguments).contains(null)
                ? "The method does not accept NULL"
                : String.valueOf(failure.getCause()),
            failure);
      }
      call.setNull();
    }
  }
}
