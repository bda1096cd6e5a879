/** What all scalar functions share: kernels, the state of an invocation, and access to values. */
package io.willow.exec.function.runtime;
