package io.willow.api;

import org.jspecify.annotations.Nullable;

/**
 * The session that a script leaves behind. The cluster keeps none: a client continues it by
 * starting its next script with {@code statements}.
 *
 * @param statements the script's SET, USE and temporary view statements, each with a semicolon;
 *     null if the script cannot be divided into statements
 * @param hasJobs whether the script has any other statement
 * @param statementsAfterFailure what a client appends to its earlier session if the script has
 *     failed, so that its cached views notice the writes that did commit
 */
public record SessionState(
    @Nullable String statements, boolean hasJobs, @Nullable String statementsAfterFailure) {}
