/**
 * The control protocol. Each worker keeps one {@link io.willow.rpc.transport.MessageChannel} to
 * every coordinator, and reconnects when it breaks.
 *
 * <p>Messages are one-way, ordered and idempotent. None is acknowledged or resent: messages are
 * lost only with their channel, and the driver resynchronizes over the next one with {@link
 * io.willow.rpc.control.WorkerCommand.AdoptJob}, exactly as a new driver does after a failover.
 */
package io.willow.rpc.control;
