package io.willow.plan;

import io.willow.columnar.Schema;
import java.util.List;

/**
 * The stages of one query, in dependency order. The last one produces rows of {@code schema}. A
 * stage may have several consumers.
 */
public record JobPlan(List<Stage> stages, Schema schema) {}
