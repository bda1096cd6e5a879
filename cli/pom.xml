<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.willow</groupId>
    <artifactId>willow-parent</artifactId>
    <version>0.1.0-SNAPSHOT</version>
  </parent>
  <artifactId>willow-cli</artifactId>

  <properties>
    <distribution.skip>false</distribution.skip>
  </properties>

  <dependencies>
    <dependency>
      <groupId>io.willow</groupId>
      <artifactId>willow-client</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
      <version>4.7.7</version>
    </dependency>
    <dependency>
      <groupId>de.siegmar</groupId>
      <artifactId>fastcsv</artifactId>
    </dependency>
    <dependency>
      <groupId>io.willow</groupId>
      <artifactId>willow-scheduler</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
