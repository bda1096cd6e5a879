package io.willow.memory.executor;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.willow.memory.MemoryPolicy;
import io.willow.memory.arbiter.Account;
import io.willow.memory.arbiter.ArbiterSettings;
import io.willow.memory.arbiter.GrantResult;
import io.willow.memory.arbiter.TaskScheduler;
import java.util.function.Function;
import org.jetbrains.lincheck.datastructures.IntGen;
import org.jetbrains.lincheck.datastructures.ModelCheckingOptions;
import org.jetbrains.lincheck.datastructures.Operation;
import org.jetbrains.lincheck.datastructures.Param;
import org.junit.jupiter.api.Test;

/** Model-checks that concurrent grants and releases are linearizable. */
public class GrantPathLincheckTest {
  private static final long CAPACITY_BYTES = 4;

  @Param(name = "account", gen = IntGen.class, conf = "0:1")
  @Param(name = "bytes", gen = IntGen.class, conf = "1:3")
  public static class LockedGrants {
    final SchedulerLock lock =
        new SchedulerLock(
            new ArbiterSettings(
                CAPACITY_BYTES, MemoryPolicy.ELASTIC, 1, 1, 2, 1, ArbiterSettings.Damping.DEFAULT));
    private final Account[] accounts = {openAccount(), openAccount()};

    private Account openAccount() {
      return lock.call(scheduler -> scheduler.openSharedAccount("test", 0, () -> {}));
    }

    <T> T callScheduler(Function<TaskScheduler, T> operation) {
      return lock.call(operation);
    }

    @Operation
    public GrantResult requestBytes(
        @Param(name = "account") int index, @Param(name = "bytes") int bytes) {
      return callScheduler(scheduler -> scheduler.request(accounts[index], bytes, bytes));
    }

    @Operation
    public long releaseAll(@Param(name = "account") int index) {
      return callScheduler(
          scheduler -> {
            scheduler.release(accounts[index], accounts[index].getRevocableBytes());
            return scheduler.getGrantStatistics(CAPACITY_BYTES, 0, 0, 0).grantedBytes();
          });
    }
  }

  public static class UnlockedGrants extends LockedGrants {
    private final TaskScheduler scheduler = lock.call(Function.identity());

    @Override
    <T> T callScheduler(Function<TaskScheduler, T> operation) {
      return operation.apply(scheduler);
    }
  }

  private static void checkModel(Class<?> model) {
    new ModelCheckingOptions()
        .iterations(8)
        .invocationsPerIteration(100)
        .actorsBefore(1)
        .actorsPerThread(2)
        .actorsAfter(2)
        .check(model);
  }

  @Test
  void grantsAreLinearizableOnlyUnderTheLock() {
    assertThatCode(() -> checkModel(LockedGrants.class)).doesNotThrowAnyException();
    assertThatThrownBy(() -> checkModel(UnlockedGrants.class))
        .hasMessageContaining("Invalid execution results");
  }
}
