package io.willow.rpc.control;

import io.willow.rpc.BlockId;
import io.willow.rpc.WorkerAddress;
import java.util.List;

/** Where the bytes of a table file are. */
public sealed interface FileLocation {
  long sizeBytes();

  /**
   * An attached file.
   *
   * @param uri a local path or an S3 URI
   * @param version identifies the content that the job's snapshot saw
   */
  record External(String uri, long sizeBytes, String version) implements FileLocation {}

  /** A block of the replicated store, with the workers that have a copy. */
  record Stored(BlockId blockId, long sizeBytes, List<WorkerAddress> replicas)
      implements FileLocation {}
}
