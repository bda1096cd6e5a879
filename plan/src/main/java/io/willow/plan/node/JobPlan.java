package io.willow.plan.node;

import io.willow.columnar.Schema;
import java.util.List;
import java.util.Map;

/**
 * The stages of one query, in dependency order. The last one produces rows of {@code schema}. A
 * stage may have several consumers.
 *
 * @param fallbacks other plans with the same result. A stage that two plans share has one id
 */
public record JobPlan(
    List<Stage> stages, Map<FallbackTrigger, List<Stage>> fallbacks, Schema schema) {}
