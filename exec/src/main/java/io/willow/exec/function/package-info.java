/**
 * The scalar functions. {@link io.willow.exec.function.Functions} maps a typed call to a kernel.
 * Cheap operations are generated loops over a batch; the others are {@link
 * io.willow.exec.function.runtime.RowFunction}s, grouped in one class per family.
 */
package io.willow.exec.function;
