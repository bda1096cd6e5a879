<#assign widths = {"Int": 4, "Long": 8, "Double": 8, "Wide": 16}>
<#assign registers = {"Int": "long", "Long": "long", "Double": "double"}>
<#assign inLimit = "result <= limit && result >= -limit">
<#assign widens = "Math.multiplyHigh(left, factor) == result >> 63 && " + inLimit>
<#assign roundsExactly = "Rounding.isFarFromTie(left * (double) factor)">
<#-- Name, the words of both operands and of the result, the result, and when that is right. -->
<#assign loops = [
  ["LONG_TO_INT", "Long", "", "Int", "left", inLimit],
  ["DOUBLE_TO_INT", "Double", "", "Int", "(long) left", "Math.abs(left) <= (double) limit"],
  ["DOUBLE_TO_LONG", "Double", "", "Long", "(long) left", "Math.abs(left) < 0x1p53"],
  ["DOUBLE_TO_DECIMAL", "Double", "", "Long", "(long) Math.rint(left * (double) factor)", roundsExactly + " && " + inLimit],
  ["DECIMAL_TO_DOUBLE", "Long", "", "Double", "(double) left / (double) factor", "left < 1L << 53 && left > -(1L << 53)"],
  ["MULTIPLY_INT", "Int", "", "Long", "left * factor", widens],
  ["MULTIPLY_INT_WIDELY", "Int", "", "Wide", "left * factor", widens],
  ["MULTIPLY_LONG", "Long", "", "Long", "left * factor", widens],
  ["MULTIPLY_LONG_WIDELY", "Long", "", "Wide", "left * factor", widens],
  ["DIVIDE_DECIMAL", "Long", "", "Long", "left / factor", "true"],
  ["RESCALE_DECIMAL", "Long", "", "Long", "(left + Long.signum(left) * (factor / 2)) / factor", inLimit],
  ["ROUND_DECIMAL", "Long", "Int", "Long", "(left + Long.signum(left) * (factor / 2)) / factor", "right == scale && " + inLimit],
  ["ROUND_DOUBLE", "Double", "Int", "Double", "Math.rint(left * (double) factor) / (double) factor + 0.0", "right == scale && " + roundsExactly],
  ["FLOOR_DOUBLE", "Double", "Int", "Double", "Math.floor(left) + 0.0", "right == 0"],
  ["CEIL_DOUBLE", "Double", "Int", "Double", "Math.ceil(left) + 0.0", "right == 0"],
  ["SQRT", "Double", "", "Double", "Math.sqrt(left)", "true"],
  ["LN", "Double", "", "Double", "StrictMath.log(left)", "left > 0"],
  ["DATE_ADD", "Int", "Int", "Int", "left + right", inLimit],
  ["DATE_SUB", "Int", "Int", "Int", "left - right", inLimit],
  ["TIMESTAMP_TO_SECONDS", "Long", "", "Long", "Math.floorDiv(left, Dates.MICROS_PER_SECOND)", "true"]
]>
<#list ["Int", "Long", "Double"] as word>
  <#assign suffix = "_" + word?upper_case>
  <#assign isInteger = word != "Double">
  <#assign isOrdered = isInteger?then("true", "left < right || left > right || Double.compare(left, right) == 0")>
  <#assign isNegatable = isInteger?then("left >= -limit", "true")>
  <#assign loops += [
    ["ABS" + suffix, word, "", word, "Math.abs(left)", isNegatable],
    ["NEGATE" + suffix, word, "", word, "-left", isNegatable],
    ["GREATEST" + suffix, word, word, word, "Math.max(left, right)", isOrdered],
    ["LEAST" + suffix, word, word, word, "Math.min(left, right)", isOrdered]
  ]>
  <#if isInteger>
    <#assign loops += [["BITWISE_AND" + suffix, word, word, word, "left & right", "true"]]>
  </#if>
</#list>
package io.willow.exec.function.numeric;

import io.willow.exec.function.runtime.Dates;

import io.willow.columnar.Selection;
import io.willow.memory.NativeMemory;

/**
 * Loops for the usual values of numeric functions and casts. They leave errors, ties and extreme
 * values to the function's general kernel, so they are the same in every mode.
 */
enum NumericLoop {
<#list loops as loop>
  ${loop[0]} {
    @Override
    int map(long leftValues, long leftIndexes, long rightValues, long rightIndexes, long rows,
        int count, long results, long factor, long limit, int scale, long remainingRows) {
      int remainingCount = 0;
      for (int i = 0; i < count; i++) {
        ${registers[loop[1]]} left = NativeMemory.get${loop[1]}(leftValues + ${widths[loop[1]]}L * Selection.get(leftIndexes, i));
  <#if loop[2]?has_content>
        ${registers[loop[2]]} right = NativeMemory.get${loop[2]}(rightValues + ${widths[loop[2]]}L * Selection.get(rightIndexes, i));
  </#if>
        ${registers[loop[3]]!"long"} result = ${loop[4]};
        int row = Selection.get(rows, i);
  <#if loop[3] == "Wide">
        NativeMemory.putLong(results + 16L * row, result);
        NativeMemory.putLong(results + 16L * row + 8, result >> 63);
  <#else>
        NativeMemory.put${loop[3]}(results + ${widths[loop[3]]}L * row, <#if loop[3] == "Int">(int) </#if>result);
  </#if>
  <#if loop[5] != "true">
        if (!(${loop[5]})) {
          Selection.set(remainingRows, remainingCount++, row);
        }
  </#if>
      }
      return remainingCount;
    }
  }${loop?has_next?then(",", ";")}
</#list>

  /**
   * Computes {@code results[rows[i]]}, lists the rows whose result may be wrong in {@code
   * remainingRows}, and returns their number.
   *
   * @param factor the ratio of the operand's unit and the result's
   * @param limit the largest magnitude of an exact result
   * @param scale the digit count for which a rounding loop has the {@code factor}
   */
  abstract int map(long leftValues, long leftIndexes, long rightValues, long rightIndexes, long rows,
      int count, long results, long factor, long limit, int scale, long remainingRows);
}
