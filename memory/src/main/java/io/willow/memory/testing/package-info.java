/** Support for testing code that uses the memory library. */
package io.willow.memory.testing;
