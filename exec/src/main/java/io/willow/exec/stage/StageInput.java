package io.willow.exec.stage;

import io.willow.exec.Operator;
import io.willow.exec.OperatorContext;
import io.willow.plan.node.InputCoverage;

/** Connects the operators of one run of a task to its range of the input. */
public sealed interface StageInput permits ScanInput, PhaseInput, MeteredInput {
  /** Returns the root operator. */
  Operator createOperator(OperatorContext context);

  /** Returns what the finished run covers. */
  InputCoverage getCoverage();
}
