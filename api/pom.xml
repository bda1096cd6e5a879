<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.willow</groupId>
    <artifactId>willow-parent</artifactId>
    <version>0.1.0-SNAPSHOT</version>
  </parent>
  <artifactId>willow-api</artifactId>
  <properties>
    <!-- The JDBC driver runs in users' JVMs, and needs no JDK internals. -->
    <maven.compiler.release>17</maven.compiler.release>
    <compiler.platform.option>-Xlint:-options</compiler.platform.option>
  </properties>

  <dependencies>
    <dependency>
      <groupId>com.google.code.gson</groupId>
      <artifactId>gson</artifactId>
    </dependency>
  </dependencies>
</project>
