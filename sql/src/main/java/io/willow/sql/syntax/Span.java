package io.willow.sql.syntax;

/** A range of character offsets in a statement's text. {@code end} is exclusive. */
public record Span(int start, int end) {}
