/**
 * Runs many tasks in a fixed amount of memory: under pressure they shrink, spill or pause.
 *
 * <h2>Vocabulary</h2>
 *
 * <ul>
 *   <li>The <em>pool</em> is all off-heap memory of one {@link io.willow.memory.MemoryManager}.
 *   <li>A {@link io.willow.memory.Page} is a buffer from the pool. It has an address while it is
 *       <em>pinned</em>. Unpinning is spilling: the pool writes the page out if it needs the
 *       memory.
 *   <li>A {@link io.willow.memory.Reservation} is the right to keep some bytes pinned: a
 *       <em>minimum</em>, guaranteed at admission, plus <em>grants</em>.
 *   <li>A <em>revocation</em> takes grants back, through a {@link io.willow.memory.Revocable}.
 *   <li>A <em>safe point</em> is a call at which a task revokes, yields, pauses or is cancelled.
 *   <li>{@link io.willow.memory.Scratch} is a stack for data that lives for one batch.
 * </ul>
 *
 * <h2>Guarantees</h2>
 *
 * <ol>
 *   <li>Pinned bytes never exceed grants, and neither grants nor resident bytes exceed the pool.
 *   <li>An allocation within a reservation waits for the disk at most, however fragmented the pool.
 *   <li>A request for a grant is answered within a timeout, whatever other tasks do.
 *   <li>An admitted task keeps its minimum, and the oldest task is never paused.
 * </ol>
 *
 * <h2>A task's obligations</h2>
 *
 * <ol>
 *   <li>Finish any input at the minimum; after a refusal, spill instead of retrying.
 *   <li>Make every grant revocable, and reach a safe point about every millisecond.
 *   <li>Never wait for a task that is not admitted, nor for any task while scratch is in use.
 *   <li>Free every page, or hand it to an owner that does.
 * </ol>
 *
 * <h2>Threads</h2>
 *
 * <p>A task is a virtual thread that runs only while it holds a core, and it runs its own
 * revocations, so its state needs no locks. The library has two main locks, taken in this order:
 * the page pool's and the scheduler's. No task code and no file I/O runs under either.
 */
package io.willow.memory;
