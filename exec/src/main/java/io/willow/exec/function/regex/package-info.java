/** Regular expression functions and their matchers. */
package io.willow.exec.function.regex;
