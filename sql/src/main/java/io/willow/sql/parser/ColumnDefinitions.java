package io.willow.sql.parser;

import static org.apache.spark.sql.catalyst.parser.SqlBaseParser.*;

import io.willow.columnar.DataType;
import io.willow.columnar.Field;
import io.willow.sql.syntax.ColumnRules;
import io.willow.sql.syntax.ColumnRules.StringLength;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.antlr.v4.runtime.ParserRuleContext;
import org.jspecify.annotations.Nullable;

/** Reads column definitions. {@code properties} receives their {@link ColumnRules}. */
record ColumnDefinitions(ParseContext context, Map<String, String> properties) {
  private static final int MAX_STRING_LENGTH = 1_000_000;

  /** Reads any of the grammar's rules that have a name, a type and then options. */
  Field readColumn(ParserRuleContext tree, String name) {
    DataTypeContext type = tree.getRuleContext(DataTypeContext.class, 0);
    List<ParserRuleContext> options = new ArrayList<>(List.of(tree));
    options.addAll(tree.getRuleContexts(ColDefinitionOptionContext.class));
    options.addAll(tree.getRuleContexts(ColDefinitionDescriptorWithPositionContext.class));
    options.forEach(option -> readOption(option, name));
    return new Field(name, readType(type, name));
  }

  Field readColumn(ParserRuleContext tree) {
    return readColumn(
        tree, context.readName(tree.getRuleContext(ErrorCapturingIdentifierContext.class, 0)));
  }

  DataType readType(DataTypeContext type, String column) {
    refuseRequiredFields(type);
    new ColumnRules(findLength(type), false, null, null).writeProperties(properties, column);
    return new TypeParser(context).readType(type);
  }

  void readOption(ParserRuleContext option, String column) {
    context.refuseIfPresent(
        option.getRuleContext(GenerationExpressionContext.class, 0), "A generated column");

    if (option.getRuleContext(ColumnConstraintDefinitionContext.class, 0)
        instanceof ColumnConstraintDefinitionContext constraint) {
      checkConstraint(constraint, constraint.columnConstraint().checkConstraint());
    }
    DefaultExpressionContext value = option.getRuleContext(DefaultExpressionContext.class, 0);
    CommentSpecContext comment = option.getRuleContext(CommentSpecContext.class, 0);
    new ColumnRules(
            null,
            option.getRuleContext(ErrorCapturingNotContext.class, 0) != null,
            value == null ? null : context.getText(value.expression()),
            comment == null ? null : new ConstantBuilder(context).readString(comment.stringLit()))
        .writeProperties(properties, column);
  }

  /** As in Spark, keys are only informational. */
  void checkConstraint(ParserRuleContext definition, @Nullable CheckConstraintContext check) {
    context.refuseIfPresent(check, "A CHECK constraint");
    for (ConstraintCharacteristicContext characteristic :
        definition.getRuleContexts(ConstraintCharacteristicContext.class)) {
      if (characteristic.start.getType() == ENFORCED) {
        throw context.createUnsupported(characteristic, "An enforced key constraint");
      }
    }
  }

  /** A type has no nullability, so no write would enforce the constraint. */
  private void refuseRequiredFields(ParserRuleContext type) {
    context.refuseIfPresent(
        type.getRuleContext(ErrorCapturingNotContext.class, 0), "NOT NULL on a field of a struct");
    type.getRuleContexts(ParserRuleContext.class).forEach(this::refuseRequiredFields);
  }

  private @Nullable StringLength findLength(ParserRuleContext tree) {
    if (tree instanceof NonTrivialPrimitiveTypeContext type && type.length != null) {
      long length = new ConstantBuilder(context).readLong(type.length);
      boolean isPadded = type.VARCHAR() == null;
      if (isPadded && length > MAX_STRING_LENGTH) {
        throw context.createInvalid(
            tree, "CHAR can have at most " + MAX_STRING_LENGTH + " characters");
      }
      return context.settings.ignoresStringLengths()
          ? null
          : new StringLength((int) Math.min(length, Integer.MAX_VALUE), isPadded);
    }
    for (ParserRuleContext child : tree.getRuleContexts(ParserRuleContext.class)) {
      if (findLength(child) instanceof StringLength length) {
        if (tree instanceof ComplexDataTypeContext) {
          throw context.createUnsupported(
              child, "CHAR or VARCHAR inside a nested type, unlike STRING,");
        }
        return length;
      }
    }
    return null;
  }
}
