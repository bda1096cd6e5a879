/** The minimum reservations and heap estimates of a stage. */
package io.willow.plan.sizing;
