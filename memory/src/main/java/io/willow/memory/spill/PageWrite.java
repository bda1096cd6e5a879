package io.willow.memory.spill;

/** The first {@code usedBytes} bytes of {@code owner}'s page at {@code address}, to be written. */
public record PageWrite<T>(T owner, long address, int usedBytes, boolean isCompressible) {}
