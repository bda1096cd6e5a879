<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.willow</groupId>
    <artifactId>willow-parent</artifactId>
    <version>0.1.0-SNAPSHOT</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>willow-format-bundle</artifactId>
  <description>Puts every format on the class path, and tests them together.</description>

  <dependencies>
    <dependency>
      <groupId>io.willow</groupId>
      <artifactId>willow-format-parquet</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.willow</groupId>
      <artifactId>willow-format-orc</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.willow</groupId>
      <artifactId>willow-format-avro</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.willow</groupId>
      <artifactId>willow-format-text</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.duckdb</groupId>
      <artifactId>duckdb_jdbc</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.willow</groupId>
      <artifactId>willow-filesystem-s3</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
