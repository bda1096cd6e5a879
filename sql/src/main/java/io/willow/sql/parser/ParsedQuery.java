package io.willow.sql.parser;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.plan.Expression;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlPivot;
import org.apache.calcite.sql.SqlSampleSpec.SqlTableSampleSpec;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlUnpivot;
import org.apache.calcite.sql.SqlWith;
import org.apache.calcite.sql.SqlWithItem;
import org.jspecify.annotations.Nullable;

/** Calcite's syntax tree of a query, with the constants and source tokens that it refers to. */
public final class ParsedQuery {
  static final String CONSTANT_FUNCTION = "$constant";

  private static final Pattern GENERATOR =
      Pattern.compile("(?i)range|stack|json_tuple|(inline|(pos)?explode)(_outer)?");

  private static final Pattern RANDOM_FUNCTION = Pattern.compile("(?i)rand|random|uuid");

  private final SqlNode root;
  private final TokenStream source;
  private final List<Token> lineTokens;
  private final List<Expression> constants;
  private final List<ParsedQuery> rowCountQueries;
  private final TableScope scope;
  private final FunctionSettings settings;

  ParsedQuery(
      SqlNode root,
      TokenStream source,
      List<Token> lineTokens,
      List<Expression> constants,
      List<ParsedQuery> rowCountQueries,
      Session session) {
    this.rowCountQueries = rowCountQueries;
    this.scope = session.getTableScope();
    this.settings = session.getFunctionSettings();
    this.root = root;
    this.source = source;
    this.lineTokens = lineTokens;
    this.constants = constants;
  }

  /** Returns whether the function {@code name} produces rows. */
  public static boolean isGeneratorName(String name) {
    return GENERATOR.matcher(name).matches();
  }

  public SqlNode getRoot() {
    return root;
  }

  /** Returns the constant that {@code call} stands for, if any. */
  public @Nullable Expression findConstant(SqlCall call) {
    return call.getOperator().getName().equals(CONSTANT_FUNCTION)
        ? constants.get(call.<SqlLiteral>operand(0).intValue(true))
        : null;
  }

  /** Returns the first token of {@code node} after any opening parentheses. */
  public Token getFirstToken(SqlNode node) {
    int line = Math.max(0, node.getParserPosition().getLineNum() - 1);
    while (line + 1 < lineTokens.size() && lineTokens.get(line).isAnyOf("(")) {
      line++;
    }
    return lineTokens.get(line);
  }

  public WillowException createError(ErrorCode code, SqlNode node, String message) {
    return source.createError(code, getFirstToken(node), message);
  }

  /** Returns {@code SELECT expression} for a LIMIT or OFFSET that became a dynamic parameter. */
  public ParsedQuery getRowCountQuery(int parameterIndex) {
    return rowCountQueries.get(parameterIndex);
  }

  public FunctionSettings getSettings() {
    return settings;
  }

  public TableScope getScope() {
    return scope;
  }

  /** Returns the tables and stored views that the query reads, also through temporary views. */
  public List<String> listTableNames() {
    Set<String> names = listTransitiveInputs();
    names.removeAll(scope.temporaryViews().keySet());
    return List.copyOf(names);
  }

  private Set<String> listTransitiveInputs() {
    Set<String> names = new LinkedHashSet<>();
    Deque<String> pending = new ArrayDeque<>(listDirectInputs());
    while (!pending.isEmpty()) {
      String name = pending.removeFirst();
      if (names.add(name) && scope.temporaryViews().get(name) instanceof ParsedQuery view) {
        pending.addAll(view.listDirectInputs());
      }
    }
    return names;
  }

  /** Returns whether the query, or a temporary view that it reads, has unseeded random values. */
  boolean isNondeterministic() {
    return hasRandomCall(root)
        || listTransitiveInputs().stream()
            .map(scope.temporaryViews()::get)
            .anyMatch(view -> view != null && hasRandomCall(view.root));
  }

  private static boolean hasRandomCall(@Nullable SqlNode node) {
    return switch (node) {
      case SqlNodeList list -> list.stream().anyMatch(ParsedQuery::hasRandomCall);
      case SqlLiteral literal ->
          literal.getValue() instanceof SqlTableSampleSpec sample && !sample.isRepeatable();
      case SqlCall call when call.getOperandList().isEmpty() ->
          RANDOM_FUNCTION.matcher(call.getOperator().getName()).matches();
      case SqlCall call -> call.getOperandList().stream().anyMatch(ParsedQuery::hasRandomCall);
      case null, default -> false;
    };
  }

  boolean readsTemporaryView() {
    return !Collections.disjoint(listDirectInputs(), scope.temporaryViews().keySet());
  }

  private Set<String> listDirectInputs() {
    Set<String> names = new LinkedHashSet<>();
    collectTableNames(root, false, Set.of(), names);
    return names;
  }

  private void collectTableNames(
      @Nullable SqlNode node, boolean isTable, Set<String> localNames, Set<String> names) {
    switch (node) {
      case SqlIdentifier identifier when isTable -> {
        if (!localNames.contains(TableScope.joinName(identifier.names))) {
          names.add(scope.resolveName(identifier.names));
        }
      }
      case SqlWith with -> {
        Set<String> visibleNames = new HashSet<>(localNames);
        for (SqlNode item : with.withList) {
          collectTableNames(((SqlWithItem) item).query, false, visibleNames, names);
          visibleNames.add(TableScope.joinName(((SqlWithItem) item).name.names));
        }
        collectTableNames(with.body, false, visibleNames, names);
      }
      case SqlNodeList list ->
          list.forEach(item -> collectTableNames(item, false, localNames, names));
      case SqlCall call -> {
        List<SqlNode> tables =
            switch (call) {
              case SqlSelect select -> Stream.ofNullable(select.getFrom()).toList();
              case SqlPivot pivot -> List.of(pivot.query);
              case SqlUnpivot unpivot -> List.of(unpivot.query);
              case SqlJoin join -> List.of(join.getLeft(), join.getRight());
              default ->
                  isTable && call.isA(Set.of(SqlKind.AS, SqlKind.TABLESAMPLE))
                      ? List.of(call.<SqlNode>operand(0))
                      : List.of();
            };
        call.getOperandList().stream()
            .filter(Objects::nonNull)
            .forEach(
                operand -> collectTableNames(operand, tables.contains(operand), localNames, names));
      }
      case null, default -> {}
    }
  }
}
