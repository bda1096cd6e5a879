package io.willow.coordinator.submission;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.willow.api.ApiException;
import io.willow.api.JobUpload;
import io.willow.api.Json;
import io.willow.api.RunRequest;
import io.willow.api.RunRequest.JobSource;
import io.willow.coordinator.planning.JobTextLimit;
import io.willow.coordinator.planning.ParsedRun;
import io.willow.coordinator.planning.SplitRun;
import io.willow.coordinator.state.BlobReader;
import io.willow.coordinator.state.BlobTable;
import io.willow.coordinator.state.JobSpec;
import io.willow.sql.script.CacheScope;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/** The job files of a request: its own, and then those of its uploads, which are read in turn. */
final class RunFiles {
  /** The uploads and the statements of such a run fit in the {@link BlobTable} together. */
  private static final long MAX_CHARACTERS = 1L << 30;

  /** Tells an upload from the other blobs, whose ids a request could name too. */
  private static final int UPLOAD_MARKER = 0x55504C31;

  /** Uploads are decoded ahead, with up to a quarter of the cores and about 3% of the heap. */
  private static final int CONCURRENT_READ_COUNT =
      Math.clamp(
          Math.min(
              Runtime.getRuntime().availableProcessors() / 4,
              Runtime.getRuntime().maxMemory() >> 28),
          1,
          8);

  private final RunRequest request;
  private final BlobReader reader;
  private final List<String> names = new ArrayList<>();
  private final long fingerprint;
  private long characterCount;

  RunFiles(RunRequest request, BlobReader reader) {
    this.request = request;
    this.reader = reader;
    fingerprint =
        RequestDeduplicator.computeFingerprint(
            streamParts().flatMap(List::stream).map(this::registerFile), request.parameters());
  }

  private String registerFile(JobSource file) {
    JobTextLimit.checkNameLength(file.name());
    names.add(file.name());
    JobTextLimit.checkRunFits(names.size(), 0);
    characterCount += file.sql().length();
    checkLength(characterCount);
    return file.sql();
  }

  private static void checkLength(long characterCount) {
    if (characterCount > MAX_CHARACTERS) {
      throw new ApiException(
          ApiException.Kind.TOO_LARGE,
          "The jobs of the run have more than %,d characters, which is the limit. Divide it into several runs"
              .formatted(MAX_CHARACTERS));
    }
  }

  RunRequest getRequest() {
    return request;
  }

  long getFingerprint() {
    return fingerprint;
  }

  int getFileCount() {
    return names.size();
  }

  boolean isUploaded() {
    return !request.uploadIds().isEmpty();
  }

  long getCharacterCount() {
    return characterCount;
  }

  ParsedRun parseParts(
      Function<String, CacheScope.NameKind> kindFinder,
      UnaryOperator<List<JobSpec.Statement>> storer) {
    ParsedRun parsed = new ParsedRun(names, request.parameters());
    Map<String, Integer> occurrences = new HashMap<>();
    long jobCharacterCount = 0;
    for (List<JobSource> files : (Iterable<List<JobSource>>) streamParts()::iterator) {
      SplitRun part =
          SplitRun.splitScripts(request.withJobs(files, List.of()), kindFinder, occurrences);
      jobCharacterCount += part.characterCount();
      checkLength(jobCharacterCount);
      parsed.addPart(part, storer);
    }
    return parsed;
  }

  private Stream<List<JobSource>> streamParts() {
    return Stream.concat(
        Stream.of(request.jobs()),
        request.uploadIds().stream()
            .gather(Gatherers.mapConcurrent(CONCURRENT_READ_COUNT, this::readUpload)));
  }

  static byte[] encodeUpload(JobUpload upload) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    bytes.writeBytes(ByteBuffer.allocate(Integer.BYTES).putInt(UPLOAD_MARKER).array());
    try (DeflaterOutputStream output = new DeflaterOutputStream(bytes)) {
      output.write(Json.GSON.toJson(upload).getBytes(UTF_8));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  private List<JobSource> readUpload(String id) {
    try (DataInputStream input =
        new DataInputStream(new ByteArrayInputStream(reader.readBlob(id)))) {
      if (input.readInt() != UPLOAD_MARKER) {
        throw createMissingUploadError();
      }
      try (InflaterInputStream json = new InflaterInputStream(input)) {
        return Json.GSON.fromJson(new String(json.readAllBytes(), UTF_8), JobUpload.class).jobs();
      }
    } catch (IOException e) {
      throw new ApiException(
          ApiException.Kind.UNAVAILABLE, "This coordinator cannot read the upload " + id, e);
    }
  }

  static ApiException createMissingUploadError() {
    return new ApiException(
        ApiException.Kind.NOT_FOUND,
        "upload_ids names an upload that does not exist. An upload expires after %d hours, or when many others follow it; upload the jobs again"
            .formatted(BlobTable.RETENTION.toHours()));
  }
}
