package io.willow.rpc.control;

/** The most frequent key of a task's hash-partitioned output, and a low estimate of its rows. */
public record HotKey(String text, long rowCount) {}
