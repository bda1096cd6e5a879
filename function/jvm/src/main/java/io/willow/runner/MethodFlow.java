package io.willow.runner;

import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.Field;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.analysis.Analyzer;
import org.objectweb.asm.tree.analysis.AnalyzerException;
import org.objectweb.asm.tree.analysis.Frame;
import org.objectweb.asm.tree.analysis.SourceInterpreter;
import org.objectweb.asm.tree.analysis.SourceValue;

/** The control flow of one method, and what it does with the fields of its function. */
final class MethodFlow {
  /** None of these runs between two rows. */
  private static final Set<String> SETUP_METHODS =
      Set.of(
          "<init>", "<clinit>", "initialize", "configure", "copyToNewInstance", "getDisplayString");

  /** Library methods, as owner, name and descriptor, that discard their receiver's content. */
  private static final Pattern RESET_METHOD =
      Pattern.compile(
          "org/apache/hadoop/(io|hive/serde2/io)/\\w+\\.(set|clear)\\(.*"
              + "|java/(util|io|security)/\\w+\\.(clear|reset)\\(\\)V"
              + "|java/util/regex/Matcher\\.reset\\(L.*");

  private static final Pattern LOOKUP_METHOD =
      Pattern.compile(
          "java/util/\\w*(Map|Set|List)\\.(get|getOrDefault|contains|containsKey|size|isEmpty)\\(.*");

  private static final Pattern MUTATING_METHOD =
      Pattern.compile(
          "(java/util/(concurrent/(atomic/)?)?\\w*(Map|Set|List|Queue|Deque|Collection|Atomic\\w+|Adder)"
              + "|java/lang/ThreadLocal|scala/collection/mutable/\\w+)"
              + "\\.(add|put|remove|set|merge|compute|offer|poll|push|pop|update|increment|decrement|getAnd|\\$plus\\$eq).*");

  private record Edge(int source, int target, boolean isException) {}

  private final InsnList instructions;
  private final Set<Edge> edges = new HashSet<>();

  /** The operands before each instruction; null for an unreachable one. */
  private final @Nullable Frame<SourceValue>[] frames;

  private MethodFlow(MethodNode method) throws AnalyzerException {
    instructions = method.instructions;
    Set<Edge> found = edges;
    frames =
        new Analyzer<>(new SourceInterpreter()) {
          @Override
          protected void newControlFlowEdge(int source, int target) {
            found.add(new Edge(source, target, false));
          }

          @Override
          protected boolean newControlFlowExceptionEdge(int source, int target) {
            found.add(new Edge(source, target, true));
            return true;
          }
        }.analyze("Function", method);
  }

  /** Returns the methods of {@code classes} and their inner classes that a row can reach. */
  static List<MethodFlow> analyzeRowMethods(List<Class<?>> classes) {
    try {
      List<MethodNode> pending = new ArrayList<>();
      List<MethodNode> reached = new ArrayList<>();
      for (Class<?> type : classes) {
        for (Class<?> member : type.getNestMembers()) {
          if (member.getName().startsWith(type.getName() + "$")) {
            reached.addAll(readMethods(member));
          }
        }
        for (MethodNode method : readMethods(type)) {
          boolean isEntry =
              (method.access & Opcodes.ACC_PRIVATE) == 0
                  ? !SETUP_METHODS.contains(method.name)
                  // A lambda that the setup has created can run for any row.
                  : (method.access & Opcodes.ACC_SYNTHETIC) != 0;
          (isEntry ? reached : pending).add(method);
        }
      }
      reached.addAll(selectMethods(pending, listHandleNames(pending)));
      List<MethodFlow> flows = new ArrayList<>();
      for (int index = 0; index < reached.size(); index++) {
        flows.add(new MethodFlow(reached.get(index)));
        reached.addAll(selectMethods(pending, listCalleeNames(reached.get(index))));
      }
      return flows;
    } catch (IOException | AnalyzerException e) {
      throw new IllegalStateException("Cannot analyze the class " + classes.getFirst(), e);
    }
  }

  static MethodFlow analyzeMethod(MethodNode method) {
    try {
      return new MethodFlow(method);
    } catch (AnalyzerException e) {
      throw new IllegalStateException("Cannot analyze the method " + method.name, e);
    }
  }

  private static List<MethodNode> readMethods(Class<?> type) throws IOException {
    try (InputStream bytes =
        type.getResourceAsStream("/" + Type.getInternalName(type) + ".class")) {
      ClassNode node = new ClassNode();
      new ClassReader(bytes).accept(node, ClassReader.SKIP_DEBUG | ClassReader.SKIP_FRAMES);
      return node.methods;
    }
  }

  /** Moves the methods with one of {@code names} from {@code methods} to the result. */
  private static List<MethodNode> selectMethods(List<MethodNode> methods, List<String> names) {
    List<MethodNode> selected =
        methods.stream().filter(method -> names.contains(method.name)).toList();
    methods.removeAll(selected);
    return selected;
  }

  /** Returns the targets of the method references in {@code methods}. */
  private static List<String> listHandleNames(List<MethodNode> methods) {
    return methods.stream()
        .flatMap(method -> Stream.of(method.instructions.toArray()))
        .flatMap(
            instruction ->
                instruction instanceof InvokeDynamicInsnNode call
                    ? Stream.of(call.bsmArgs)
                    : Stream.empty())
        .flatMap(
            argument ->
                argument instanceof Handle handle ? Stream.of(handle.getName()) : Stream.empty())
        .toList();
  }

  /** Omits constructors, which set up other objects. */
  private static List<String> listCalleeNames(MethodNode method) {
    List<String> names = new ArrayList<>(listHandleNames(List.of(method)));
    for (AbstractInsnNode instruction : method.instructions) {
      if (instruction instanceof MethodInsnNode call && !call.name.equals("<init>")) {
        names.add(call.name);
      }
    }
    return names;
  }

  List<AbstractInsnNode> listInstructions() {
    return List.of(instructions.toArray());
  }

  /** Returns the assignments of fields, and the reads of fields whose content is then changed. */
  List<FieldInsnNode> listChangedFields() {
    List<FieldInsnNode> fields = new ArrayList<>();
    for (int index : selectIndexes(_ -> true)) {
      AbstractInsnNode instruction = instructions.get(index);
      int opcode = instruction.getOpcode();
      if (opcode == Opcodes.PUTFIELD || opcode == Opcodes.PUTSTATIC) {
        fields.add((FieldInsnNode) instruction);
      } else if (instruction instanceof MethodInsnNode call
          && MUTATING_METHOD.matcher(formatCall(call)).matches()
          && findReceiver(index) instanceof FieldInsnNode receiver) {
        fields.add(receiver);
      }
    }
    return fields;
  }

  boolean assignsField(Field field) {
    return Stream.of(instructions.toArray()).anyMatch(instruction -> isWrite(instruction, field));
  }

  /** Returns whether each read of {@code field} serves only to get one of its elements. */
  boolean onlyLooksUpElements(Field field) {
    Set<AbstractInsnNode> lookups = new HashSet<>();
    for (int index : selectIndexes(MethodFlow::isLookup)) {
      Stream.ofNullable(findReceiver(index)).forEach(lookups::add);
    }
    return Stream.of(instructions.toArray())
        .filter(instruction -> isRead(instruction, field))
        .allMatch(lookups::contains);
  }

  /** Returns whether some path uses the content that {@code field} had before this call. */
  boolean readsBeforeReset(Field field) {
    BitSet resets = new BitSet();
    Set<AbstractInsnNode> resetReceivers = new HashSet<>();
    for (int index : selectIndexes(MethodFlow::isReset)) {
      if (findReceiver(index) instanceof AbstractInsnNode receiver && isRead(receiver, field)) {
        resets.set(index);
        resetReceivers.add(receiver);
      }
    }
    for (int index : selectIndexes(instruction -> isWrite(instruction, field))) {
      resets.set(index);
    }
    BitSet visited = new BitSet();
    Deque<Integer> pending = new ArrayDeque<>(instructions.size() == 0 ? List.of() : List.of(0));
    while (pending.poll() instanceof Integer index) {
      AbstractInsnNode instruction = instructions.get(index);
      if (isRead(instruction, field) && !resetReceivers.contains(instruction)) {
        return true;
      }
      for (Edge edge : edges) {
        if (edge.source == index
            && (edge.isException || !resets.get(index))
            && !visited.get(edge.target)) {
          visited.set(edge.target);
          pending.add(edge.target);
        }
      }
    }
    return false;
  }

  private int[] selectIndexes(Predicate<AbstractInsnNode> isSelected) {
    return IntStream.range(0, instructions.size())
        .filter(index -> frames[index] != null && isSelected.test(instructions.get(index)))
        .toArray();
  }

  /** Returns the only instruction that supplies the object or array of the one at {@code index}. */
  private @Nullable AbstractInsnNode findReceiver(int index) {
    AbstractInsnNode instruction = instructions.get(index);
    if (instruction.getOpcode() == Opcodes.INVOKESTATIC) {
      return null;
    }
    int argumentCount =
        instruction instanceof MethodInsnNode call
            ? Type.getArgumentCount(call.desc)
            : instruction.getOpcode() == Opcodes.ARRAYLENGTH ? 0 : 1;
    Frame<SourceValue> frame = Objects.requireNonNull(frames[index]);
    Set<AbstractInsnNode> sources = frame.getStack(frame.getStackSize() - 1 - argumentCount).insns;
    return sources.size() == 1 ? sources.iterator().next() : null;
  }

  private static boolean isReset(AbstractInsnNode instruction) {
    return instruction instanceof MethodInsnNode call
        && (RESET_METHOD.matcher(formatCall(call)).matches()
            // Without frames and debug labels, a branch between the two would leave a label.
            || (formatCall(call).matches("java/lang/StringBu\\w+\\.setLength\\(I\\)V")
                && call.getPrevious().getOpcode() == Opcodes.ICONST_0));
  }

  private static boolean isLookup(AbstractInsnNode instruction) {
    int opcode = instruction.getOpcode();
    return instruction instanceof MethodInsnNode call
        ? LOOKUP_METHOD.matcher(formatCall(call)).matches()
        : opcode == Opcodes.ARRAYLENGTH || (opcode >= Opcodes.IALOAD && opcode <= Opcodes.SALOAD);
  }

  private static String formatCall(MethodInsnNode call) {
    return call.owner + "." + call.name + call.desc;
  }

  private static boolean isRead(AbstractInsnNode instruction, Field field) {
    return isAccess(instruction, field) && !isWrite(instruction, field);
  }

  private static boolean isWrite(AbstractInsnNode instruction, Field field) {
    return isAccess(instruction, field)
        && (instruction.getOpcode() == Opcodes.PUTFIELD
            || instruction.getOpcode() == Opcodes.PUTSTATIC);
  }

  /** An instruction names the class through which it accesses a field, which may be a subclass. */
  private static boolean isAccess(AbstractInsnNode instruction, Field field) {
    return instruction instanceof FieldInsnNode access
        && access.name.equals(field.getName())
        && access.desc.equals(Type.getDescriptor(field.getType()));
  }
}
