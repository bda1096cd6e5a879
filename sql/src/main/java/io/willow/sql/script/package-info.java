/** Cuts scripts into jobs, each of which carries its session in its text. */
package io.willow.sql.script;
