/**
 * Sends map output ahead of its readers: forwarded during the map stage, or pushed to mergers after
 * it.
 */
package io.willow.worker.shuffle.send;
