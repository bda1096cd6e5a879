package io.willow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.willow.api.CoordinatorApi;
import io.willow.api.Json;
import io.willow.api.RunReport;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.junit.jupiter.api.Test;

class RunProgressTest {
  @Test
  void reportsEachEndedJobOnceAndBeforeTheNextPoll() {
    Iterator<String> reports =
        List.of(
                "{jobs: [{id: a, state: committed}, {id: b, state: running}]}",
                "{finished: true, jobs: [{id: a, state: committed}, {id: b, state: failed}]}")
            .iterator();
    List<String> events = new ArrayList<>();
    CoordinatorApi client =
        (CoordinatorApi)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {CoordinatorApi.class},
                (_, _, _) -> {
                  events.add("poll");
                  return Json.GSON.fromJson(reports.next(), RunReport.class);
                });
    RunProgress.awaitRun(client, "run", job -> events.add(job.id()));
    assertThat(events).containsExactly("poll", "a", "poll", "b");
  }
}
