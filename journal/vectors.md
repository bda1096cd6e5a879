# Vector encodings and nested values

Every operator reads vectors, so each layout choice multiplies into all of their kernels. The
choices below were made by reasoning, before there was an engine to measure. The alternatives were
not built.

## NULL is a dictionary entry

Arrow keeps a dictionary vector's validity per row. Then `coalesce(x, 'a') = 'a'` or `x IS NULL`
cannot be answered per entry, and each kernel needs one index for the value and another for the
bitmap. With NULL as an entry, one value index addresses both, and flat, constant and dictionary
vectors differ only in their index array: the identity, zeros, or the indices. One loop per type
serves all three, with or without a selection.

The cost is one more load per operand. Range filters, the most frequent kernel, also have a loop
without index arrays. A nullable column's dictionary always has a NULL entry, which would force null
checks on every batch, so a producer can mark a batch with `withoutNulls`.

## Nested values are byte strings

Child vectors with offsets would need recursive code in the row layout, sort keys, hashing, shuffle
and spilling. One canonical, order-preserving byte string per value needs none: those components
treat it as BINARY, and array functions compare and copy elements of any type as bytes.

The price: `a[i]` and `s.field` take time linear in the offset, a scan decodes all fields of a
struct, and -0.0 is normalized inside nested values. If wide structs become a main workload, the
planner should push field access into the scan.

## Hashes

An integer's hash is a bijection (two multiplications), so an IN list of integers compares hashes
only. Strings take 32 bytes per iteration in two independent 128-bit products. Over two runs of
`bin/bench jmh ExpressionBenchmark`, a BIGINT took 1.7 and 2.4 ns, and a 60-byte URL 9.4 and 13.0 ns.
