/** No code: a dependency on this module registers every {@link io.willow.format.Format}. */
package io.willow.format.bundle;
