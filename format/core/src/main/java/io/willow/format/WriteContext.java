package io.willow.format;

import io.willow.columnar.Schema;
import io.willow.filesystem.OutputFileFactory;
import io.willow.memory.TaskContext;
import io.willow.plan.file.ColumnMetrics;
import io.willow.plan.file.FieldMapping;
import java.util.List;
import java.util.function.Consumer;

/**
 * What a task's files are written with.
 *
 * @param fields the columns' ids and names in the files; empty for a directory table
 * @param metricsListener receives the metrics of a file with field ids just before it is finished
 */
public record WriteContext(
    TaskContext task,
    Schema columns,
    List<FieldMapping> fields,
    FileOptions options,
    OutputFileFactory files,
    Consumer<List<ColumnMetrics>> metricsListener) {}
