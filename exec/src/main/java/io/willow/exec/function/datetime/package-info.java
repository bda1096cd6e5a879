/** Date, timestamp and interval functions, and their patterns. */
package io.willow.exec.function.datetime;
