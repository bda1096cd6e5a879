<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.willow</groupId>
    <artifactId>willow-parent</artifactId>
    <version>0.1.0-SNAPSHOT</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>willow-format-orc</artifactId>
  <description>Apache ORC.</description>

  <dependencies>
    <dependency>
      <groupId>io.willow</groupId>
      <artifactId>willow-format</artifactId>
      <version>${project.version}</version>
    </dependency>
    <!-- The messages of the metadata, with their own copy of protobuf. orc-core needs Hadoop. -->
    <dependency>
      <groupId>org.apache.orc</groupId>
      <artifactId>orc-format</artifactId>
      <version>1.1.1</version>
      <classifier>shaded-protobuf</classifier>
      <exclusions>
        <exclusion>
          <groupId>*</groupId>
          <artifactId>*</artifactId>
        </exclusion>
      </exclusions>
    </dependency>
  </dependencies>
</project>
