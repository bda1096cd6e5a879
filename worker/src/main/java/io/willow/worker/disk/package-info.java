/** A worker's data directories, one per disk, and their health. */
package io.willow.worker.disk;
