package io.willow.sql.parser;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import io.willow.sql.syntax.SourceText;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.antlr.v4.runtime.BailErrorStrategy;
import org.antlr.v4.runtime.CommonTokenStream;
import org.antlr.v4.runtime.ListTokenSource;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.atn.ParserATNSimulator;
import org.antlr.v4.runtime.atn.PredictionContextCache;
import org.antlr.v4.runtime.atn.PredictionMode;
import org.antlr.v4.runtime.dfa.DFA;
import org.antlr.v4.runtime.misc.ParseCancellationException;
import org.apache.spark.sql.catalyst.parser.SqlBaseParser;

/** Runs Spark's generated parser within bounds on its time and memory. */
final class GrammarParser extends SqlBaseParser {
  /** About 10 KB each; see journal/spark-grammar.md. */
  private static final int MAX_CACHED_STATES = 5_000;

  /** ANTLR's own cache is static and never shrinks. This one is replaced when it is full. */
  private record PredictionCache(DFA[] decisions, PredictionContextCache contexts) {
    static PredictionCache createEmpty() {
      return new PredictionCache(
          IntStream.range(0, _ATN.getNumberOfDecisions())
              .mapToObj(decision -> new DFA(_ATN.getDecisionState(decision), decision))
              .toArray(DFA[]::new),
          new PredictionContextCache());
    }

    int countStates() {
      return Arrays.stream(decisions).mapToInt(decision -> decision.states.size()).sum();
    }
  }

  private static volatile PredictionCache cache = PredictionCache.createEmpty();

  private GrammarParser(List<Token> tokens, boolean doubleQuotesAreNames, PredictionMode mode) {
    super(new CommonTokenStream(new ListTokenSource(tokens)));
    PredictionCache current = cache;
    setInterpreter(new ParserATNSimulator(this, _ATN, current.decisions, current.contexts));
    getInterpreter().setPredictionMode(mode);
    removeErrorListeners();
    setErrorHandler(new BailErrorStrategy());
    double_quoted_identifiers = doubleQuotesAreNames;
    legacy_identifier_clause_only = true;
  }

  /** Parses all of {@code tokens} with {@code rule}, or throws a syntax error. */
  static <T extends ParserRuleContext> T parseTokens(
      SourceText source,
      List<Token> tokens,
      boolean doubleQuotesAreNames,
      Function<SqlBaseParser, T> rule) {
    try {
      // SLL prediction is cached and decides nearly all input. LL also looks at the call stack.
      try {
        return new GrammarParser(tokens, doubleQuotesAreNames, PredictionMode.SLL)
            .applyRule(source, rule);
      } catch (WillowException undecided) {
        return new GrammarParser(tokens, doubleQuotesAreNames, PredictionMode.LL)
            .applyRule(source, rule);
      }
    } finally {
      if (cache.countStates() > MAX_CACHED_STATES) {
        cache = PredictionCache.createEmpty();
      }
    }
  }

  private <T> T applyRule(SourceText source, Function<SqlBaseParser, T> rule) {
    try {
      T tree = rule.apply(this);
      if (getCurrentToken().getType() == Token.EOF) {
        return tree;
      }
    } catch (ParseCancellationException failure) {
      throw createSyntaxError(source);
    }
    throw createSyntaxError(source);
  }

  /**
   * Reports the last token that any alternative looked at. Most keywords can be names, so the
   * parser itself would stop early, at a CASE that it took for a column.
   */
  private WillowException createSyntaxError(SourceText source) {
    Token unexpected = _input.get(_input.size() - 1);
    return source.createError(
        ErrorCode.SYNTAX_ERROR,
        Math.max(0, unexpected.getStartIndex()),
        "Syntax error at or near "
            + (unexpected.getType() == Token.EOF
                ? "the end of the statement"
                : "'" + unexpected.getText() + "'"));
  }

  /**
   * Drops the six levels of rules below an expression that is one literal token. They would be most
   * of the tree of a long IN list or VALUES clause.
   */
  @Override
  public void exitRule() {
    ParserRuleContext finished = getContext();
    super.exitRule();
    if (finished instanceof ExpressionContext
        && finished.start.equals(finished.stop)
        && ConstantBuilder.isLiteralToken(finished.start)) {
      finished.children = null;
    }
  }
}
