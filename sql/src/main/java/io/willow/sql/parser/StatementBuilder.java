package io.willow.sql.parser;

import static org.apache.spark.sql.catalyst.parser.SqlBaseParser.*;

import io.willow.sql.DatabaseTargets;
import io.willow.sql.logical.Expressions;
import io.willow.sql.logical.Lists;
import io.willow.sql.session.Session;
import io.willow.sql.session.TableScope;
import io.willow.sql.syntax.ExpressionNode;
import io.willow.sql.syntax.ExpressionNode.ColumnName;
import io.willow.sql.syntax.ExpressionNode.Constant;
import io.willow.sql.syntax.ExpressionNode.Operation;
import io.willow.sql.syntax.Operator;
import io.willow.sql.syntax.QueryNode;
import io.willow.sql.syntax.QueryNode.Select;
import io.willow.sql.syntax.RelationNode.TableName;
import io.willow.sql.syntax.Span;
import io.willow.sql.syntax.Statement;
import io.willow.sql.syntax.Statement.InspectCatalog;
import io.willow.sql.syntax.Statement.InspectTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.antlr.v4.runtime.ParserRuleContext;
import org.apache.spark.sql.catalyst.parser.SqlBaseParser.CreateUserDefinedFunctionContext;
import org.apache.spark.sql.catalyst.parser.SqlBaseParser.DescribeFunctionContext;
import org.apache.spark.sql.catalyst.parser.SqlBaseParser.DropFunctionContext;
import org.apache.spark.sql.catalyst.parser.SqlBaseParser.ShowFunctionsContext;

/** Builds the statement of a job from its parse tree. */
record StatementBuilder(ParseContext context, Session session) {
  Statement buildStatement(ParserRuleContext tree) {
    CreateBuilder creations = new CreateBuilder(context, session);
    PartitionBuilder partitions = new PartitionBuilder(context);
    return switch (tree) {
      case StatementDefaultContext select -> new Statement.Select(buildQuery(select.query()));
      case ExplainContext explain -> buildExplain(explain);
      case DmlStatementContext change ->
          new ChangeBuilder(context, session, change).buildStatement();
      case CreateTableContext _, ReplaceTableContext _ -> creations.buildTable(tree);
      case CreateTableLikeContext like -> creations.buildTableLike(like);
      case CreateViewContext _, AlterViewQueryContext _ -> creations.buildView(tree);
      case DropTableContext _, DropViewContext _ ->
          new Statement.Drop(
              readTarget(tree), tree instanceof DropViewContext, tree.getToken(EXISTS, 0) != null);
      case TruncateTableContext truncate -> partitions.buildTruncate(readTarget(tree), truncate);
      case DropTablePartitionsContext drop -> partitions.buildDrop(readTarget(tree), drop);
      case AddTablePartitionContext add -> partitions.buildAdd(readTarget(tree), add);
      case SetTableLocationContext set when set.partitionSpec() != null ->
          partitions.buildSetLocation(readTarget(tree), set);
      case RepairTableContext repair ->
          new Statement.RecoverPartitions(readTarget(tree), repair.SYNC() != null);
      case RecoverPartitionsContext _ ->
          new Statement.RecoverPartitions(readTarget(tree), /* isSync= */ false);
      case CreateNamespaceContext create -> buildCreateDatabase(create);
      case DropNamespaceContext drop -> buildDropDatabase(drop);
      case FailNativeCommandContext command -> {
        if (new AccessParser(context, session.getTableScope(), tree).findStatement()
            instanceof Statement statement) {
          yield statement;
        }
        throw context.createUnsupported(
            tree, context.getText(command.unsupportedHiveNativeCommands()));
      }

      case ManageResourceContext resource ->
          throw context.createUnsupported(
              tree,
              resource.op.getType() == ADD && resource.getChild(1).getText().matches("(?i)jars?")
                  ? "ADD JAR with anything but one path before the semicolon"
                  : (resource.op.getText() + " " + resource.getChild(1).getText())
                      .toUpperCase(Locale.ROOT));
      case CreateFunctionContext _, CreateUserDefinedFunctionContext _ ->
          new FunctionBuilder(context, session).buildCreate(tree);
      case DropFunctionContext drop -> new FunctionBuilder(context, session).buildDrop(drop);
      case ShowFunctionsContext show -> new FunctionBuilder(context, session).buildShow(show);
      case DescribeFunctionContext describe ->
          new FunctionBuilder(context, session).buildDescribe(describe);
      case VisitExecuteImmediateContext _ ->
          throw context.createUnsupported(tree, "EXECUTE IMMEDIATE");
      default ->
          new AlterBuilder(context, session).findStatement(tree) instanceof Statement change
              ? change
              : buildInspection(tree);
    };
  }

  private Statement buildExplain(ExplainContext tree) {
    Statement explained = buildStatement(tree.getRuleContext(ParserRuleContext.class, 0));
    if (explained.query() == null && !(explained instanceof Statement.ChangeRows)) {
      throw context.createUnsupported(tree, "EXPLAIN of a statement without a query");
    }
    return new Statement.Explain(explained, tree.getChild(1).getText().equalsIgnoreCase("analyze"));
  }

  private Statement buildCreateDatabase(CreateNamespaceContext tree) {
    ConstantBuilder constants = new ConstantBuilder(context);
    Map<String, String> properties = new TreeMap<>();
    tree.propertyList()
        .forEach(list -> properties.putAll(TableClauses.readProperties(context, list)));
    tree.commentSpec()
        .forEach(comment -> properties.put("comment", constants.readString(comment.stringLit())));
    tree.locationSpec()
        .forEach(
            location ->
                properties.put(
                    "location",
                    context.settings.qualifyLocation(constants.readString(location.stringLit()))));
    String name = readDatabase(tree.identifierReference());
    return new Statement.CreateDatabase(DatabaseTargets.formatCreateTarget(name), name, properties);
  }

  private Statement buildDropDatabase(DropNamespaceContext tree) {
    String name = readDatabase(tree.identifierReference());
    if (name.isEmpty()) {
      throw context.createInvalid(tree, "The default database cannot be dropped");
    }
    return new Statement.DropDatabase(
        DatabaseTargets.formatDropTarget(name), name, tree.CASCADE() != null);
  }

  private String readDatabase(IdentifierReferenceContext tree) {
    String name = session.getTableScope().resolveInCatalog(context.readParts(tree));
    if (name.contains("/")) {
      throw context.createInvalid(tree, "The name of a database cannot contain a slash: " + name);
    }
    return name;
  }

  private Statement buildInspection(ParserRuleContext tree) {
    return switch (tree) {
      case ShowNamespacesContext show ->
          new InspectCatalog(
              InspectCatalog.Kind.SHOW_DATABASES,
              show.multipartIdentifier() == null
                  ? ""
                  : TableScope.resolveDatabase(context.readParts(show.multipartIdentifier())),
              readPattern(tree));
      case ShowTablesContext _ -> buildListing(InspectCatalog.Kind.SHOW_TABLES, tree);
      case ShowTableExtendedContext show when show.partitionSpec() == null ->
          buildListing(InspectCatalog.Kind.SHOW_TABLE_EXTENDED, tree);
      case ShowViewsContext _ -> buildListing(InspectCatalog.Kind.SHOW_VIEWS, tree);
      case DescribeNamespaceContext describe ->
          buildListing(
              describe.EXTENDED() == null
                  ? InspectCatalog.Kind.DESCRIBE_DATABASE
                  : InspectCatalog.Kind.DESCRIBE_DATABASE_EXTENDED,
              tree);
      case DescribeQueryContext describe ->
          new InspectTable(InspectTable.Kind.DESCRIBE, null, buildQuery(describe.query()));
      case DescribeRelationContext describe when describe.JSON() == null -> {
        context.refuseIfPresent(describe.describeColName(), "DESCRIBE of one column");
        yield buildDescription(
            describe.option == null
                ? InspectTable.Kind.DESCRIBE
                : InspectTable.Kind.DESCRIBE_EXTENDED,
            tree);
      }
      case ShowColumnsContext show when show.ns == null ->
          buildDescription(InspectTable.Kind.SHOW_COLUMNS, tree);
      case ShowPartitionsContext _ -> buildDescription(InspectTable.Kind.SHOW_PARTITIONS, tree);
      case ShowTblPropertiesContext show when show.key == null ->
          buildDescription(InspectTable.Kind.SHOW_PROPERTIES, tree);
      case ShowCreateTableContext show when show.SERDE() == null ->
          buildDescription(InspectTable.Kind.SHOW_CREATE_TABLE, tree);
      default -> throw context.createUnsupported(tree);
    };
  }

  private Statement buildListing(InspectCatalog.Kind kind, ParserRuleContext tree) {
    IdentifierReferenceContext database = tree.getRuleContext(IdentifierReferenceContext.class, 0);
    return new InspectCatalog(
        kind,
        database == null
            ? session.getTableScope().database()
            : session.getTableScope().resolveInCatalog(context.readParts(database)),
        readPattern(tree));
  }

  private String readPattern(ParserRuleContext tree) {
    StringLitContext pattern = tree.getRuleContext(StringLitContext.class, 0);
    return pattern == null ? "*" : new ConstantBuilder(context).readString(pattern);
  }

  private Statement buildDescription(InspectTable.Kind kind, ParserRuleContext tree) {
    List<String> parts =
        context.readParts(tree.getRuleContext(IdentifierReferenceContext.class, 0));
    Span span = ParseContext.getSpan(tree);
    List<ExpressionNode> conditions =
        new ArrayList<>(List.of(new Constant(span, Expressions.TRUE)));
    if (tree.getRuleContext(PartitionSpecContext.class, 0)
        instanceof PartitionSpecContext partition) {
      for (PartitionValContext item :
          Lists.filter(partition.partitionVal(), value -> value.constant() != null)) {
        conditions.add(
            new Operation(
                span,
                Operator.IS_NOT_DISTINCT_FROM,
                List.of(
                    new ColumnName(span, List.of(context.readName(item.identifier()))),
                    new ConstantBuilder(context).buildConstant(item.constant()))));
      }
    }
    TableScope scope = session.getTableScope();
    return new InspectTable(
        kind,
        scope.isTemporaryView(parts) ? null : scope.resolveName(parts),
        Select.createAll(new TableName(span, parts))
            .withWhere(new Operation(span, Operator.AND, conditions)));
  }

  private String readTarget(ParserRuleContext statement) {
    return context.readTarget(
        statement.getRuleContext(IdentifierReferenceContext.class, 0), session.getTableScope());
  }

  private QueryNode buildQuery(QueryContext tree) {
    return new QueryBuilder(context).buildQuery(tree);
  }
}
