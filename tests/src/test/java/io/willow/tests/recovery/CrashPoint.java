package io.willow.tests.recovery;

import com.sun.jdi.Bootstrap;
import com.sun.jdi.ReferenceType;
import com.sun.jdi.ThreadReference;
import com.sun.jdi.VMDisconnectedException;
import com.sun.jdi.VirtualMachine;
import com.sun.jdi.connect.AttachingConnector;
import com.sun.jdi.event.ClassPrepareEvent;
import com.sun.jdi.event.Event;
import com.sun.jdi.event.EventSet;
import com.sun.jdi.event.LocatableEvent;
import com.sun.jdi.request.ClassPrepareRequest;
import com.sun.jdi.request.EventRequest;
import com.sun.jdi.request.EventRequestManager;
import com.sun.jdi.request.StepRequest;
import java.time.Instant;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Kills a process at the entry or exit of a method, with a debugger instead of hooks in the
 * product.
 */
record CrashPoint(String className, String methodName, boolean isAfter, boolean killsAll) {
  /** Lets this test attach to the JVMs that it starts, over loopback. */
  static final Map<String, String> ENVIRONMENT =
      Map.of(
          "JAVA_TOOL_OPTIONS",
          "-agentlib:jdwp=transport=dt_socket,server=y,suspend=n,quiet=y,address=127.0.0.1:0");

  /** Calls {@code trigger}, and crashes when the first of {@code processes} reaches this point. */
  void crashProcesses(List<ProcessHandle> processes, Runnable trigger) throws Exception {
    Map<VirtualMachine, ProcessHandle> machines = new LinkedHashMap<>();
    try {
      for (ProcessHandle process : processes) {
        machines.put(attachDebugger(process), process);
      }
      machines.keySet().forEach(this::requestBreakpoint);
      trigger.run();
      ThreadReference thread = awaitSuspendedThread(machines.keySet());
      VirtualMachine machine = thread.virtualMachine();
      if (isAfter) {
        EventRequestManager requests = machine.eventRequestManager();
        enableRequest(
            requests.createStepRequest(thread, StepRequest.STEP_MIN, StepRequest.STEP_OUT));
        // Other threads continue too: the method may need them, or the carriers that they pin.
        ThreadReference suspended = thread;
        do {
          suspended.resume();
          suspended = awaitSuspendedThread(machines.keySet());
        } while (!suspended.equals(thread));
      }
      (killsAll ? processes : List.of(machines.get(machine)))
          .forEach(ProcessHandle::destroyForcibly);
    } finally {
      machines.keySet().forEach(CrashPoint::detachDebugger);
    }
  }

  private static VirtualMachine attachDebugger(ProcessHandle process) throws Exception {
    AttachingConnector connector =
        Bootstrap.virtualMachineManager().attachingConnectors().stream()
            .filter(candidate -> candidate.name().equals("com.sun.jdi.ProcessAttach"))
            .findFirst()
            .orElseThrow();
    var arguments = connector.defaultArguments();
    arguments.get("pid").setValue(Long.toString(process.pid()));
    return connector.attach(arguments);
  }

  private static void detachDebugger(VirtualMachine machine) {
    try {
      // Other replicas reach the same breakpoint. None may do so during dispose.
      machine.eventRequestManager().deleteAllBreakpoints();
      for (EventSet events; (events = machine.eventQueue().remove(200)) != null; ) {
        events.resume();
      }
      machine.dispose();
    } catch (VMDisconnectedException _) {
      // The process was killed.
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void requestBreakpoint(VirtualMachine machine) {
    ClassPrepareRequest loading = machine.eventRequestManager().createClassPrepareRequest();
    loading.addClassFilter(className);
    enableRequest(loading);
    machine.classesByName(className).forEach(this::setBreakpoint);
  }

  private void setBreakpoint(ReferenceType type) {
    enableRequest(
        type.virtualMachine()
            .eventRequestManager()
            .createBreakpointRequest(type.methodsByName(methodName).getFirst().location()));
  }

  private static void enableRequest(EventRequest request) {
    request.setSuspendPolicy(EventRequest.SUSPEND_EVENT_THREAD);
    request.enable();
  }

  private ThreadReference awaitSuspendedThread(Collection<VirtualMachine> machines)
      throws InterruptedException {
    for (Instant deadline = Instant.now().plusSeconds(120); Instant.now().isBefore(deadline); ) {
      for (VirtualMachine machine : machines) {
        EventSet events = machine.eventQueue().remove(5);
        for (Event event : events == null ? List.<Event>of() : events) {
          if (event instanceof LocatableEvent stop) {
            return stop.thread();
          }
          if (event instanceof ClassPrepareEvent loading) {
            setBreakpoint(loading.referenceType());
            events.resume();
          }
        }
      }
    }
    throw new AssertionError("no process reached " + this);
  }
}
