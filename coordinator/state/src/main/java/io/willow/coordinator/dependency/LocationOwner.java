package io.willow.coordinator.dependency;

import io.willow.sql.access.Securable;

/**
 * A table, or a database, whose files are at the resolved {@code location}.
 *
 * @param fileSetId equal for two owners of one location only if both have the same files, so that a
 *     privilege on either covers them. It is empty for the owners of every file at the location
 */
public record LocationOwner(Securable securable, String location, String fileSetId) {}
