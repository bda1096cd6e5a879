package io.willow.filesystem.hadoop;

import org.apache.hadoop.hdfs.protocol.HdfsFileStatus;

/** Identifies a file's content. HDFS never reuses an inode id, and an append changes the time. */
record FileVersion(long inodeId, long modifiedMillis) {
  static FileVersion ofStatus(HdfsFileStatus status) {
    return new FileVersion(status.getFileId(), status.getModificationTime());
  }

  static FileVersion parse(String text) {
    String[] fields = text.split("-", 2);
    return new FileVersion(Long.parseLong(fields[0]), Long.parseLong(fields[1]));
  }

  /** Returns a path that can never name a file which takes this one's place. */
  String getInodePath() {
    return "/.reserved/.inodes/" + inodeId;
  }

  @Override
  public String toString() {
    return inodeId + "-" + modifiedMillis;
  }
}
