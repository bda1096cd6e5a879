<#assign types = {
  "BOOLEAN": "NativeMemory.getByte(values + index)",
  "INT32": "NativeMemory.getInt(values + 4L * index)",
  "INT64": "NativeMemory.getLong(values + 8L * index)",
  "INT128": "Hashing.foldInt128(values + 16L * index)",
  "FLOAT": "Hashing.getNormalizedBits(NativeMemory.getFloat(values + 4L * index))",
  "DOUBLE": "Hashing.getNormalizedBits(NativeMemory.getDouble(values + 8L * index))",
  "VIEW": "Hashing.hashView(values + 16L * index)"
}>
package io.willow.columnar;

import io.willow.memory.NativeMemory;

/** The type-specific loops behind {@link Hashing}. Those for numbers only reduce each to a word. */
final class HashKernels {
  private HashKernels() {}

  /** Sets {@code hashes[i]} to the hash of the value at {@code indexes[i]}. */
  static void hash(Vector vector, long indexes, int count, long hashes) {
    switch (vector.physicalType()) {
<#list types as type, hash>
      case ${type} -> {
        if (vector.mayHaveNulls()) {
          hashNullable${type?capitalize}(vector.values(), vector.validity(), indexes, count, hashes);
        } else {
          hash${type?capitalize}(vector.values(), indexes, count, hashes);
        }
      }
</#list>
    }
    if (vector.physicalType() != PhysicalType.VIEW) {
      Hashing.hashLongs(hashes, count);
    }
  }
<#list types as type, hash>

  private static void hash${type?capitalize}(long values, long indexes, int count, long hashes) {
    for (int i = 0; i < count; i++) {
      int index = Selection.get(indexes, i);
      NativeMemory.putLong(hashes + 8L * i, ${hash});
    }
  }

  private static void hashNullable${type?capitalize}(long values, long validity, long indexes, int count, long hashes) {
    for (int i = 0; i < count; i++) {
      int index = Selection.get(indexes, i);
  <#if type == "VIEW">
      long hash = Validity.isSet(validity, index) ? ${hash} : Hashing.NULL_HASH;
  <#else>
      long validMask = -Validity.getBit(validity, index);
      long hash = ((${hash} ^ Hashing.NULL_WORD) & validMask) ^ Hashing.NULL_WORD;
  </#if>
      NativeMemory.putLong(hashes + 8L * i, hash);
    }
  }
</#list>
}
