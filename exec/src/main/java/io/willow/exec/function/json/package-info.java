/** JSON functions. */
package io.willow.exec.function.json;
