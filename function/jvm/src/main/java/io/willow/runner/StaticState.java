package io.willow.runner;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Finds state that a function keeps in other classes: a static field or a singleton that a row's
 * calls change. It follows only the classes of the function's own organization, such as {@code
 * com.example}, because the caches of libraries change no result.
 */
final class StaticState {
  private final String packagePrefix;
  private final Map<String, Optional<ClassNode>> classesByName = new HashMap<>();
  private final Set<MethodNode> reached = Collections.newSetFromMap(new IdentityHashMap<>());
  private final Deque<MethodNode> pending = new ArrayDeque<>();

  private StaticState(Class<?> functionClass) {
    String name = functionClass.getPackageName();
    packagePrefix =
        Stream.of(name.split("\\."))
            .limit(name.startsWith("org.apache.") ? 3 : 2)
            .collect(Collectors.joining("/"));
  }

  /** Returns a field's qualified name. {@code classes} are the function's and its superclasses. */
  static Optional<String> findField(List<Class<?>> classes) {
    StaticState search = new StaticState(classes.getFirst());
    Set<String> ownNames = classes.stream().map(Type::getInternalName).collect(Collectors.toSet());
    Set<String> singletonTypes = new HashSet<>();
    Map<String, String> assignedFieldsByOwner = new TreeMap<>();
    Deque<MethodFlow> flows = new ArrayDeque<>(MethodFlow.analyzeRowMethods(classes));
    while (flows.poll() instanceof MethodFlow flow) {
      for (FieldInsnNode field : flow.listChangedFields()) {
        // MutableFields judges the function's own fields, some of which are only buffers.
        if (!ownNames.contains(field.owner) && search.isOwnCode(field.owner)) {
          String name = field.owner.replace('/', '.') + "." + field.name;
          if (field.getOpcode() == Opcodes.GETSTATIC || field.getOpcode() == Opcodes.PUTSTATIC) {
            return Optional.of(name);
          }
          assignedFieldsByOwner.putIfAbsent(field.owner, name);
        }
      }
      for (AbstractInsnNode instruction : flow.listInstructions()) {
        if (instruction instanceof FieldInsnNode field && field.getOpcode() == Opcodes.GETSTATIC) {
          singletonTypes.add(Type.getType(field.desc).getInternalName());
        }
        search.addCallees(instruction);
      }
      while (search.pending.poll() instanceof MethodNode method) {
        flows.add(MethodFlow.analyzeMethod(method));
      }
    }
    assignedFieldsByOwner.keySet().retainAll(singletonTypes);
    return assignedFieldsByOwner.values().stream().findFirst();
  }

  private boolean isOwnCode(String className) {
    return packagePrefix.isEmpty()
        ? !className.contains("/")
        : className.startsWith(packagePrefix + "/");
  }

  private void addCallees(AbstractInsnNode instruction) {
    if (instruction instanceof MethodInsnNode call) {
      addMethod(call.owner, call.name, call.desc);
    } else if (instruction instanceof InvokeDynamicInsnNode call) {
      for (Object argument : call.bsmArgs) {
        if (argument instanceof Handle handle) {
          addMethod(handle.getOwner(), handle.getName(), handle.getDesc());
        }
      }
    }
  }

  /** Omits constructors, which assign the fields of a new object. */
  private void addMethod(String owner, String name, String descriptor) {
    if (name.equals("<init>")
        || !isOwnCode(owner)
        || !(classesByName.computeIfAbsent(owner, StaticState::readClass).orElse(null)
            instanceof ClassNode type)) {
      return;
    }
    for (MethodNode method : type.methods) {
      if (method.name.equals(name) && method.desc.equals(descriptor)) {
        if (reached.add(method)) {
          pending.add(method);
        }
        return;
      }
    }
    addMethod(type.superName, name, descriptor);
  }

  /** A jar may lack a class that the function never loads. */
  private static Optional<ClassNode> readClass(String name) {
    try (InputStream bytes = ClassLoader.getSystemResourceAsStream(name + ".class")) {
      if (bytes == null) {
        return Optional.empty();
      }
      ClassNode node = new ClassNode();
      new ClassReader(bytes).accept(node, ClassReader.SKIP_DEBUG | ClassReader.SKIP_FRAMES);
      return Optional.of(node);
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot read the class " + name, e);
    }
  }
}
