/** Physical plan nodes, stages and their phases. */
package io.willow.plan.node;
