package io.willow.spi;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the ordering of jobs needs to know about a name in an external catalog. */
public record ExternalEntry(@Nullable ExternalView view, List<String> locations) {}
