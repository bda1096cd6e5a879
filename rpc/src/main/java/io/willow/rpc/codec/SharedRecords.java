package io.willow.rpc.codec;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Keeps equal records of some types as one object, so that a decoded value is no larger than the
 * encoded one was. An instance serves one encoding or decoding.
 *
 * <pre>record = 0 | components, or the position of an earlier record, counted from 1</pre>
 */
public final class SharedRecords {
  /** Builds an immutable list that takes less heap than its decoded elements together. */
  public interface ListBuilder {
    /** Must call {@code elementReader} exactly {@code size} times. */
    List<?> buildList(int size, Supplier<@Nullable Object> elementReader);
  }

  static final SharedRecords NONE = new SharedRecords(Set.of(), false);

  private final Set<Class<?>> types;
  private final boolean hasReferences;
  private final Set<Class<?>> compactedTypes;
  private final UnaryOperator<Object> compactor;
  private final Map<Class<?>, ListBuilder> listBuilders;
  private final Map<Object, Integer> positions = new HashMap<>();
  private final List<Object> records = new ArrayList<>();

  /** Unless {@code hasReferences}, the bytes have every record in full. */
  public SharedRecords(Set<Class<?>> types, boolean hasReferences) {
    this(types, hasReferences, Set.of(), UnaryOperator.identity(), Map.of());
  }

  /**
   * For decoding only. {@code compactor} replaces each record of {@code compactedTypes} by an equal
   * one. {@code listBuilders} are keyed by the record type of the elements.
   */
  public SharedRecords(
      Set<Class<?>> types,
      boolean hasReferences,
      Set<Class<?>> compactedTypes,
      UnaryOperator<Object> compactor,
      Map<Class<?>, ListBuilder> listBuilders) {
    this.listBuilders = listBuilders;
    this.compactedTypes = compactedTypes;
    this.compactor = compactor;
    this.types = types;
    this.hasReferences = hasReferences;
  }

  @Nullable ListBuilder findListBuilder(Class<?> elementType) {
    return listBuilders.get(elementType);
  }

  boolean isShared(Class<?> type) {
    return !types.isEmpty() && (types.contains(type) || compactedTypes.contains(type));
  }

  /** Returns false if the components of {@code value} must follow. */
  boolean tryWriteReference(ByteWriter output, Object value) {
    if (!hasReferences) {
      return false;
    }
    Integer position = positions.putIfAbsent(value, positions.size() + 1);
    output.writeLong(position == null ? 0 : position);
    return position != null;
  }

  Object readRecord(Class<?> type, ByteReader input, Supplier<Object> componentReader) {
    if (!types.contains(type)) {
      return readComponents(type, componentReader);
    }
    int position = hasReferences ? input.readInt() : 0;
    if (position < 0 || position > records.size()) {
      throw new MalformedMessageException(
          "position=%d is invalid after %d shared records".formatted(position, records.size()));
    }
    if (position == 0) {
      position =
          positions.computeIfAbsent(
              readComponents(type, componentReader),
              value -> {
                records.add(value);
                return records.size();
              });
    }
    return records.get(position - 1);
  }

  private Object readComponents(Class<?> type, Supplier<Object> componentReader) {
    Object record = componentReader.get();
    return compactedTypes.contains(type) ? compactor.apply(record) : record;
  }
}
