<#assign widths = {"Int": 4, "Long": 8, "Float": 4, "Double": 8, "View": 16}>
<#assign kernels = [
  ["INT_TO_LONG", "Int", "Long", "value"],
  ["INT_TO_DOUBLE", "Int", "Double", "value"],
  ["LONG_TO_DOUBLE", "Long", "Double", "(double) value"],
  ["FLOAT_TO_DOUBLE", "Float", "Double", "value"],
  ["TIMESTAMP_TO_DATE", "Long", "Int", "Dates.toEpochDay(value)"],
  ["YEAR", "Int", "Int", "Dates.getYear(value)"],
  ["QUARTER", "Int", "Int", "(Dates.getMonth(value) + 2) / 3"],
  ["MONTH", "Int", "Int", "Dates.getMonth(value)"],
  ["DAY", "Int", "Int", "Dates.getDayOfMonth(value)"],
  ["WEEKDAY", "Int", "Int", "Dates.getWeekday(value)"],
  ["DAY_OF_WEEK", "Int", "Int", "(Dates.getWeekday(value) + 1) % 7 + 1"],
  ["HOUR", "Long", "Int", "Dates.getSecondOfDay(value) / 3600"],
  ["MINUTE", "Long", "Int", "Dates.getSecondOfDay(value) / 60 % 60"],
  ["SECOND", "Long", "Int", "Dates.getSecondOfDay(value) % 60"],
  ["CHARACTER_COUNT", "View", "Int", "Utf8.countCharacters(StringView.dataAddress(address), StringView.length(address))"],
  ["BYTE_COUNT", "View", "Int", "StringView.length(address)"]
]>
package io.willow.exec.function.runtime;

import io.willow.columnar.Batch;
import io.willow.columnar.Selection;
import io.willow.columnar.StringView;
import io.willow.columnar.Vector;
import io.willow.columnar.Vectors;
import io.willow.memory.NativeMemory;
import io.willow.memory.Scratch;

/** Loops for functions of one argument that cannot fail and cost less than a call per row. */
public enum UnaryKernel implements Kernel {
<#list kernels as kernel>
  ${kernel[0]} {
    @Override
    void map(long values, long indexes, long rows, int count, long results) {
      for (int i = 0; i < count; i++) {
        long address = values + ${widths[kernel[1]]}L * Selection.get(indexes, i);
  <#if kernel[1] != "View">
        ${kernel[1]?lower_case} value = NativeMemory.get${kernel[1]}(address);
  </#if>
        NativeMemory.put${kernel[2]}(results + ${widths[kernel[2]]}L * Selection.get(rows, i), ${kernel[3]});
      }
    }
  }${kernel?has_next?then(",", ";")}
</#list>

  abstract void map(long values, long indexes, long rows, int count, long results);

  @Override
  public void apply(Batch arguments, Vector result, Scratch scratch) {
    Vector input = arguments.column(0);
    long indexes = Vectors.valueIndexes(input, arguments, scratch);
    map(input.values(), indexes, Selection.toArray(arguments.selection()), arguments.rowCount(), result.values());
  }
}
