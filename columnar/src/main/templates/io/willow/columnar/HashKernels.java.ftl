<#assign types = {
  "BOOLEAN": "Hashing.hashLong(NativeMemory.getByte(values + index))",
  "INT32": "Hashing.hashLong(NativeMemory.getInt(values + 4L * index))",
  "INT64": "Hashing.hashLong(NativeMemory.getLong(values + 8L * index))",
  "INT128": "Hashing.hashInt128(values + 16L * index)",
  "FLOAT": "Hashing.hashDouble(NativeMemory.getFloat(values + 4L * index))",
  "DOUBLE": "Hashing.hashDouble(NativeMemory.getDouble(values + 8L * index))",
  "VIEW": "Hashing.hashView(values + 16L * index)"
}>
package io.willow.columnar;

import io.willow.memory.NativeMemory;

/** The type-specific loops behind {@link Hashing}. */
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
      long hash = ((${hash} ^ Hashing.NULL_HASH) & validMask) ^ Hashing.NULL_HASH;
  </#if>
      NativeMemory.putLong(hashes + 8L * i, hash);
    }
  }
</#list>
}
