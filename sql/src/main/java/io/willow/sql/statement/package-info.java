/** Plans each kind of statement, with the binder, the optimizer and the physical planner. */
package io.willow.sql.statement;
