/** The client side of transfers between workers. */
package io.willow.worker.network;
