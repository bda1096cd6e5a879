package io.willow.format.io;
import io.willow.format.buffer.PageCache;
import org.jspecify.annotations.Nullable;

import io.willow.plan.DataFile;
import java.io.IOException;

/** Opens the files that splits name. Thread-safe; may block. */
@FunctionalInterface
public interface FileOpener {
  InputFile open(DataFile file) throws IOException;

/** Returns the cache for the decompressed pages of these files, if there is one. */
default @Nullable PageCache pageCache() { return null; }
}
