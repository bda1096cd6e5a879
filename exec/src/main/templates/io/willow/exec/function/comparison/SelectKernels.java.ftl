<#-- Each key expression maps the value at an address to a long with the same order. -->
<#assign keyTypes = [
  {"name": "BOOLEAN", "width": 1, "key": "NativeMemory.getByte"},
  {"name": "INT32", "width": 4, "key": "NativeMemory.getInt"},
  {"name": "INT64", "width": 8, "key": "NativeMemory.getLong"},
  {"name": "FLOAT", "width": 4, "key": "readFloatKey"},
  {"name": "DOUBLE", "width": 8, "key": "readDoubleKey"}
]>
<#assign wideTypes = [
  {"name": "INT128", "width": 16, "compare": "Integer.signum(Int128.compare(left, right))"},
  {"name": "VIEW", "width": 16, "compare": "ordered ? Integer.signum(StringView.compare(left, right)) : StringView.equals(left, right) ? 0 : 1"}
]>
package io.willow.exec.function.comparison;

import io.willow.columnar.Int128;
import io.willow.columnar.PhysicalType;
import io.willow.columnar.Selection;
import io.willow.columnar.StringView;
import io.willow.memory.NativeMemory;

/**
 * Loops that copy {@code rows[i]} to {@code selected} if the values at {@code indexes[i]} pass a
 * test, and return the number of rows copied. They use arithmetic instead of branches, because all
 * queries share a loop and its branch profile.
 */
public final class SelectKernels {
  /** Bits of an {@code outcomes} mask. */
  public static final int LESS = 1, EQUAL = 2, GREATER = 4, ANY = 7;

  private SelectKernels() {}

  /** Selects the rows whose comparison has one of the {@code outcomes}. */
  static int selectCompared(PhysicalType type, int outcomes, long leftValues, long leftIndexes,
      long rightValues, long rightIndexes, long rows, int count, long selected) {
    // Two outcomes are the negation of the third, and GREATER is LESS with swapped operands.
    int negation = Integer.bitCount(outcomes) - 1;
    int outcome = negation == 0 ? outcomes : outcomes ^ ANY;
    return switch (type) {
<#list keyTypes as type>
      case ${type.name} -> switch (outcome) {
        case EQUAL -> selectEqual${type.name?capitalize}(negation, leftValues, leftIndexes, rightValues, rightIndexes, rows, count, selected);
        case LESS -> selectLess${type.name?capitalize}(negation, leftValues, leftIndexes, rightValues, rightIndexes, rows, count, selected);
        case GREATER -> selectLess${type.name?capitalize}(negation, rightValues, rightIndexes, leftValues, leftIndexes, rows, count, selected);
        default -> throw new IllegalArgumentException("outcomes must have one or two bits, but is " + outcomes);
      };
</#list>
<#list wideTypes as type>
      case ${type.name} -> compare${type.name?capitalize}(outcomes, leftValues, leftIndexes, rightValues, rightIndexes, rows, count, selected);
</#list>
    };
  }

  /** Selects the rows whose {@link #readKey key} is {@code inside} or outside an inclusive range. */
  public static int selectRange(PhysicalType type, long low, long high, boolean inside, long values,
      long indexes, long rows, int count, long selected) {
    int insideBit = inside ? 1 : 0;
    boolean dense = indexes == Selection.IDENTITY && rows == Selection.IDENTITY;
    return switch (type) {
<#list keyTypes as type>
      case ${type.name} -> dense
          ? selectDenseRange${type.name?capitalize}(low, high, insideBit, values, count, selected)
          : selectRange${type.name?capitalize}(low, high, insideBit, values, indexes, rows, count, selected);
</#list>
      default -> throw new IllegalArgumentException(type + " has no 64-bit key");
    };
  }

  /** Maps the value at {@code address}, of at most 8 bytes, to a long with the same SQL order. */
  public static long readKey(PhysicalType type, long address) {
    return switch (type) {
<#list keyTypes as type>
      case ${type.name} -> ${type.key}(address);
</#list>
      default -> throw new IllegalArgumentException(type + " has no 64-bit key");
    };
  }

  private static long readFloatKey(long address) {
    return toKey(NativeMemory.getFloat(address));
  }

  private static long readDoubleKey(long address) {
    return toKey(NativeMemory.getDouble(address));
  }

  /** In SQL order, -0.0 equals 0.0, and NaN equals itself and exceeds all numbers. */
  private static long toKey(double value) {
    long bits = Double.doubleToLongBits(value + 0.0);
    return bits ^ ((bits >> 63) >>> 1);
  }

  /** Returns 1 if {@code left < right}, else 0. */
  private static int getLessBit(long left, long right) {
    long difference = left - right;
    return (int) ((difference ^ ((left ^ right) & (difference ^ left))) >>> 63);
  }
<#list keyTypes as type>
  <#list ["Equal", "Less"] as outcome>

  private static int select${outcome}${type.name?capitalize}(int negation, long leftValues, long leftIndexes,
      long rightValues, long rightIndexes, long rows, int count, long selected) {
    int selectedCount = 0;
    for (int i = 0; i < count; i++) {
      long left = ${type.key}(leftValues + ${type.width}L * Selection.get(leftIndexes, i));
      long right = ${type.key}(rightValues + ${type.width}L * Selection.get(rightIndexes, i));
      Selection.set(selected, selectedCount, Selection.get(rows, i));
    <#if outcome == "Equal">
      selectedCount += (Long.numberOfLeadingZeros(left ^ right) >>> 6) ^ negation;
    <#elseif type.name == "BOOLEAN" || type.name == "INT32">
      selectedCount += (int) ((left - right) >>> 63) ^ negation;
    <#else>
      selectedCount += getLessBit(left, right) ^ negation;
    </#if>
    }
    return selectedCount;
  }
  </#list>
</#list>
<#list wideTypes as type>

  private static int compare${type.name?capitalize}(int outcomes, long leftValues, long leftIndexes,
      long rightValues, long rightIndexes, long rows, int count, long selected) {
  <#if type.name == "VIEW">
    boolean ordered = outcomes != EQUAL && outcomes != (LESS | GREATER);
  </#if>
    int selectedCount = 0;
    for (int i = 0; i < count; i++) {
      long left = leftValues + ${type.width}L * Selection.get(leftIndexes, i);
      long right = rightValues + ${type.width}L * Selection.get(rightIndexes, i);
      int sign = ${type.compare};
      Selection.set(selected, selectedCount, Selection.get(rows, i));
      selectedCount += (outcomes >>> (sign + 1)) & 1;
    }
    return selectedCount;
  }
</#list>
<#list keyTypes as type>
  <#list [true, false] as dense>

  private static int select${dense?then("Dense", "")}Range${type.name?capitalize}(long low, long high, int insideBit,
      long values, ${dense?then("", "long indexes, long rows, ")}int count, long selected) {
    int selectedCount = 0;
    for (int i = 0; i < count; i++) {
      long key = ${type.key}(values + ${type.width}L * ${dense?then("i", "Selection.get(indexes, i)")});
      Selection.set(selected, selectedCount, ${dense?then("i", "Selection.get(rows, i)")});
    <#if type.name == "BOOLEAN" || type.name == "INT32">
      // Bounds of 33 bits keep the subtractions from overflowing.
      long outside = (key - Math.max(low, -1L << 32)) | (Math.min(high, 1L << 32) - key);
      selectedCount += (int) (outside >>> 63) ^ insideBit;
    <#else>
      selectedCount += (getLessBit(key, low) | getLessBit(high, key)) ^ insideBit;
    </#if>
    }
    return selectedCount;
  }
  </#list>
</#list>
}
