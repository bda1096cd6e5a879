package io.willow.columnar;

import io.willow.memory.NativeMemory;
import io.willow.memory.Scratch;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * One column of a batch: an immutable descriptor of memory in scratch or in pinned pages.
 *
 * <p>Every encoding is read the same way. A row maps to a <em>value index</em> ({@link
 * #valueIndex}), and that index addresses both {@link #values} and {@link #validity}. NULL in a
 * dictionary vector is therefore an entry of the dictionary.
 *
 * <p>The value of a NULL is undefined, and so is everything about a row outside the batch's
 * selection. Never dereference the string view or the dictionary index of such a row.
 */
public final class Vector {
  /** How rows map to value indexes. */
  public enum Encoding {
    /** The value index is the row. */
    FLAT,
    /** The value index is 0. */
    CONSTANT,
    /** The value index is the 32-bit integer {@code indices[row]}. */
    DICTIONARY
  }

  /** The id of a dictionary that does not recur in later batches, so is not worth caching. */
  public static final long TRANSIENT_DICTIONARY = 0;

  private static final AtomicLong LAST_DICTIONARY_ID = new AtomicLong();

  private final DataType type;
  private final PhysicalType physicalType;
  private final Encoding encoding;
  private final long values;
  private final long validity;
  private final long indices;
  private final @Nullable Vector entries;
  private final int dictionarySize;
  private final long dictionaryId;

  private Vector(DataType type, Encoding encoding, long values, long validity) {
    this(type, encoding, values, validity, 0, null, 0, TRANSIENT_DICTIONARY);
  }

  private Vector(
      DataType type,
      Encoding encoding,
      long values,
      long validity,
      long indices,
      @Nullable Vector entries,
      int dictionarySize,
      long dictionaryId) {
    this.type = type;
    this.physicalType = type.physicalType();
    this.encoding = encoding;
    this.values = values;
    this.validity = validity;
    this.indices = indices;
    this.entries = entries;
    this.dictionarySize = dictionarySize;
    this.dictionaryId = dictionaryId;
  }

  /** Describes an array of values. {@code validity} is a {@link Validity} bitmap, or 0. */
  public static Vector flat(DataType type, long values, long validity) {
    return new Vector(type, Encoding.FLAT, values, validity);
  }

  /** Allocates a flat vector without NULLs whose values are uninitialized. */
  public static Vector allocate(DataType type, int rowCount, Scratch scratch) {
    return flat(type, scratch.allocate((long) rowCount * type.physicalType().byteWidth()), 0);
  }

  /** Allocates a flat vector with uninitialized values and an all-valid bitmap. */
  public static Vector allocateNullable(DataType type, int rowCount, Scratch scratch) {
    long values = allocate(type, rowCount, scratch).values;
    return flat(type, values, Validity.allocateAllValid(rowCount, scratch));
  }

  /** Describes the non-null value at address {@code value}, repeated in every row. */
  public static Vector constant(DataType type, long value) {
    return new Vector(type, Encoding.CONSTANT, value, 0);
  }

  /** Allocates a vector that is NULL in every row. */
  public static Vector constantNull(DataType type, Scratch scratch) {
    // The same zeros serve as the value and as the bitmap.
    long zeros = scratch.allocate(StringView.BYTES);
    NativeMemory.putLong(zeros, 0);
    NativeMemory.putLong(zeros + 8, 0);
    return new Vector(type, Encoding.CONSTANT, zeros, zeros);
  }

  /**
   * Describes a dictionary vector.
   *
   * @param entries a flat vector of {@code size} defined entries, which may repeat or be NULL
   * @param id from {@link #newDictionaryId}, or {@link #TRANSIENT_DICTIONARY}. Dictionaries with
   *     the same nonzero id have the same size and equal entries, though maybe at other addresses.
   * @param indices the address of one 32-bit entry index per row
   */
  public static Vector dictionary(Vector entries, int size, long id, long indices) {
    if (!entries.isFlat()) {
      throw new IllegalArgumentException("entries must be FLAT, not " + entries.encoding);
    }
    return new Vector(
        entries.type,
        Encoding.DICTIONARY,
        entries.values,
        entries.validity,
        indices,
        entries,
        size,
        id);
  }

  /** Returns a dictionary id that is unique in this process. */
  public static long newDictionaryId() {
    return LAST_DICTIONARY_ID.incrementAndGet();
  }

  /**
   * Returns this vector, marked as having no NULL row. A producer uses this for a batch that does
   * not refer to its dictionary's NULL entry, so that consumers skip their null checks.
   */
  public Vector withoutNulls() {
    return new Vector(type, encoding, values, 0, indices, entries, dictionarySize, dictionaryId);
  }

  /** Returns a vector with the same dictionary and {@code newIndices}. */
  public Vector withIndices(long newIndices) {
    return new Vector(
        type, encoding, values, validity, newIndices, entries(), dictionarySize, dictionaryId);
  }

  /** Reinterprets the values as {@code newType}, which must have the same physical type. */
  public Vector withType(DataType newType) {
    Vector newEntries = entries == null ? null : entries.withType(newType);
    return new Vector(
        newType, encoding, values, validity, indices, newEntries, dictionarySize, dictionaryId);
  }

  /** Returns a constant vector of the value in {@code row}. */
  public Vector repeatRow(int row, Scratch scratch) {
    return isNull(row) ? constantNull(type, scratch) : constant(type, valueAddress(row));
  }

  public DataType type() {
    return type;
  }

  public PhysicalType physicalType() {
    return physicalType;
  }

  public Encoding encoding() {
    return encoding;
  }

  public boolean isFlat() {
    return encoding == Encoding.FLAT;
  }

  public boolean isConstant() {
    return encoding == Encoding.CONSTANT;
  }

  public boolean isDictionary() {
    return encoding == Encoding.DICTIONARY;
  }

  /** Returns the address of the value array, which is addressed by value index. */
  public long values() {
    return values;
  }

  /** Returns the {@link Validity} bitmap, addressed by value index, or 0 if no row is NULL. */
  public long validity() {
    return validity;
  }

  public boolean mayHaveNulls() {
    return validity != 0;
  }

  /** Returns the address of a dictionary vector's 32-bit indices, or 0 for other encodings. */
  public long indices() {
    return indices;
  }

  /** Returns a dictionary vector's entries, as a flat vector of {@link #dictionarySize} rows. */
  public Vector entries() {
    if (entries == null) {
      throw new IllegalStateException("A " + encoding + " vector has no dictionary");
    }
    return entries;
  }

  public int dictionarySize() {
    return dictionarySize;
  }

  /** Returns the key under which per-entry results may be cached; see {@link #dictionary}. */
  public long dictionaryId() {
    return dictionaryId;
  }

  // The accessors below work for every encoding. Hot loops dispatch on the encoding once instead.

  public int valueIndex(int row) {
    if (encoding == Encoding.FLAT) {
      return row;
    }
    return indices == 0 ? 0 : NativeMemory.getInt(indices + 4L * row);
  }

  public boolean isNull(int row) {
    return validity != 0 && !Validity.isSet(validity, valueIndex(row));
  }

  /** Returns the address of the value in {@code row}; for VIEW, the address of its view. */
  public long valueAddress(int row) {
    return values + (long) valueIndex(row) * physicalType.byteWidth();
  }

  public boolean getBoolean(int row) {
    return NativeMemory.getByte(values + valueIndex(row)) != 0;
  }

  public int getInt(int row) {
    return NativeMemory.getInt(values + 4L * valueIndex(row));
  }

  public long getLong(int row) {
    return NativeMemory.getLong(values + 8L * valueIndex(row));
  }

  public float getFloat(int row) {
    return NativeMemory.getFloat(values + 4L * valueIndex(row));
  }

  public double getDouble(int row) {
    return NativeMemory.getDouble(values + 8L * valueIndex(row));
  }

  @Override
  public String toString() {
    return encoding + " " + type;
  }
}
