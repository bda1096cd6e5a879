package io.willow.coordinator.state;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.willow.rpc.BlockId;
import io.willow.rpc.TaskAttemptId;
import io.willow.rpc.control.WrittenBlock;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ManifestQueueTest {
  private final BlockCatalog blocks =
      new BlockCatalog(new StateListener() {}, DiskStore.Options.HEAP_ONLY);

  /** Keeps one added manifest. */
  private final ManifestQueue queue = new ManifestQueue(blocks, 1);

  private Manifest commitManifest(long jobId, int stageId) {
    BlockId blockId = new BlockId(new TaskAttemptId(jobId, stageId, 0, 1), 0);
    blocks
        .addBlocks(List.of(new WrittenBlock(blockId, 1, 1, Map.of(), List.of("worker-1"))))
        .forEach(blocks::retainSegment);
    blocks.writeChanges();
    return requireNonNull(blocks.findEntry(blockId)).manifest();
  }

  @Test
  void returnsAllManifestsOfTheJobsBeyondItsLimit() {
    Manifest kept = commitManifest(9, 1);
    Manifest added = commitManifest(3, 1);
    Manifest sibling = commitManifest(3, 2);
    Manifest removed = commitManifest(5, 1);
    commitManifest(7, 1);
    List.of(kept, removed, added, kept).forEach(queue::addManifest);
    blocks.releaseFiles(new Segment.Range(removed.id, 0, 1));

    assertThat(Stream.generate(queue::pollManifest).takeWhile(Objects::nonNull))
        .containsExactly(kept, added, sibling);
    assertThat(queue.isEmpty()).isTrue();
  }

  @Test
  void visitsEveryManifestWhileEachIsAddedAgain() {
    List<Manifest> manifests = Stream.of(4, 2, 8, 6).map(id -> commitManifest(id, 1)).toList();
    manifests.forEach(queue::addManifest);
    List<Manifest> visited = new ArrayList<>();
    while (visited.size() < 2 * manifests.size()) {
      visited.add(requireNonNull(queue.pollManifest()));
      queue.addManifest(visited.getLast());
    }

    assertThat(visited).containsAll(manifests);
  }
}
