<#assign widths = [1, 4, 8, 16]>
<#macro copy width from to>
  <#if width == 16>
      StringView.copy(source + 16L * ${from}, target + 16L * ${to});
  <#else>
    <#local word = (width == 1)?then("Byte", (width == 4)?then("Int", "Long"))>
      NativeMemory.put${word}(target + ${width}L * ${to}, NativeMemory.get${word}(source + ${width}L * ${from}));
  </#if>
</#macro>
package io.willow.columnar;

import io.willow.memory.NativeMemory;

/** Loops that move fixed-width values between arrays. Index arrays hold 32-bit integers. */
public final class CopyKernels {
  private CopyKernels() {}

  /** Sets {@code target[i] = source[indexes[i]]} for each {@code i} below {@code count}. */
  public static void gather(PhysicalType type, long source, long indexes, int count, long target) {
    switch (type.byteWidth()) {
<#list widths as width>
      case ${width} -> gather${width}(source, indexes, count, target);
</#list>
      default -> throw new AssertionError(type);
    }
  }

  /** Sets {@code target[rows[i]] = source[indexes[i]]} for each {@code i} below {@code count}. */
  public static void scatter(PhysicalType type, long source, long indexes, int count, long target, long rows) {
    switch (type.byteWidth()) {
<#list widths as width>
      case ${width} -> scatter${width}(source, indexes, count, target, rows);
</#list>
      default -> throw new AssertionError(type);
    }
  }
<#list widths as width>

  private static void gather${width}(long source, long indexes, int count, long target) {
    for (int i = 0; i < count; i++) {
      <@copy width "Selection.get(indexes, i)" "i"/>
    }
  }

  private static void scatter${width}(long source, long indexes, int count, long target, long rows) {
    for (int i = 0; i < count; i++) {
      <@copy width "Selection.get(indexes, i)" "Selection.get(rows, i)"/>
    }
  }
</#list>
}
