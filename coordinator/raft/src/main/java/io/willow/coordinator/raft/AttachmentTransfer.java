package io.willow.coordinator.raft;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.util.List;

/**
 * Gives a follower the attachments of a snapshot, before Ratis sends the snapshot itself, and any
 * member the replacement of a damaged one.
 */
record AttachmentTransfer(AttachmentStore store, PeerTransport transport) {
  /** The follower reads and syncs this many files within the timeout of one call. */
  private static final int IDS_PER_CALL = 4;

  /** Only the last part of a file is shorter. */
  private static final int PART_BYTES = 2 << 20;

  private static final int ID_LENGTH = 64;

  /** An interrupted transfer continues with the files that the follower still lacks. */
  void sendFiles(String peerId, List<String> ids) throws IOException {
    store.retainSentFiles(ids);
    try {
      sendMissingFiles(peerId, ids);
    } finally {
      store.releaseSentFiles(ids);
    }
  }

  private void sendMissingFiles(String peerId, List<String> ids) throws IOException {
    for (int start = 0; start < ids.size(); start += IDS_PER_CALL) {
      byte[] batch = encodeIds(ids.subList(start, Math.min(start + IDS_PER_CALL, ids.size())));
      for (String id :
          decodeIds(
              transport.call(
                  peerId, new RaftRequest(RaftRequest.Kind.RESERVE_ATTACHMENTS, batch)))) {
        sendFile(peerId, id);
      }
    }
  }

  private void sendFile(String peerId, String id) throws IOException {
    store.repairFile(id);
    try (InputStream input = Files.newInputStream(store.getPath(id))) {
      for (long offset = 0; ; offset += PART_BYTES) {
        byte[] content = input.readNBytes(PART_BYTES);
        ByteBuffer part = ByteBuffer.allocate(ID_LENGTH + Long.BYTES + content.length);
        part.put(id.getBytes(US_ASCII)).putLong(offset).put(content);
        transport.call(peerId, new RaftRequest(RaftRequest.Kind.PUT_ATTACHMENT, part.array()));
        if (content.length < PART_BYTES) {
          return;
        }
      }
    }
  }

  /** Throws unless the content that {@code peerId} returns matches {@code id}. */
  byte[] fetchFile(String peerId, String id) throws IOException {
    ByteArrayOutputStream content = new ByteArrayOutputStream();
    byte[] part;
    do {
      ByteBuffer request = ByteBuffer.allocate(ID_LENGTH + Long.BYTES);
      request.put(id.getBytes(US_ASCII)).putLong(content.size());
      part =
          transport.call(peerId, new RaftRequest(RaftRequest.Kind.GET_ATTACHMENT, request.array()));
      content.writeBytes(part);
    } while (part.length == PART_BYTES);
    byte[] bytes = content.toByteArray();
    if (!AttachmentStore.computeId(bytes).equals(id)) {
      throw new IOException("its copy is corrupt too");
    }
    return bytes;
  }

  byte[] readPart(byte[] payload) throws IOException {
    try (InputStream input =
        Files.newInputStream(store.getPath(new String(payload, 0, ID_LENGTH, US_ASCII)))) {
      input.skipNBytes(ByteBuffer.wrap(payload).getLong(ID_LENGTH));
      return input.readNBytes(PART_BYTES);
    }
  }

  void handlePart(byte[] payload) throws IOException {
    ByteBuffer part = ByteBuffer.wrap(payload).position(ID_LENGTH);
    long offset = part.getLong();
    store.receivePart(
        new String(payload, 0, ID_LENGTH, US_ASCII), offset, part, part.remaining() < PART_BYTES);
  }

  byte[] handleReservation(byte[] payload) throws IOException {
    return encodeIds(store.reserveFiles(decodeIds(payload)));
  }

  private static byte[] encodeIds(List<String> ids) {
    return String.join("\n", ids).getBytes(US_ASCII);
  }

  private static List<String> decodeIds(byte[] bytes) {
    return new String(bytes, US_ASCII).lines().toList();
  }
}
