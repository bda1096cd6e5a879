/** Hash join. */
package io.willow.exec.join;
