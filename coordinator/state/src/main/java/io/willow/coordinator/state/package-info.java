/** The replicated state machine: catalog, jobs and members, and the commands that change them. */
package io.willow.coordinator.state;
