<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.cutwatch</groupId>
    <artifactId>cutwatch-parent</artifactId>
    <version>0.6.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>cutwatch-verify</artifactId>
  <description>Rechecks a detection's proof against the stored histories, without the checker.</description>

  <dependencies>
    <dependency>
      <groupId>io.cutwatch</groupId>
      <artifactId>cutwatch-api</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.cutwatch</groupId>
      <artifactId>cutwatch-probe</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.cutwatch</groupId>
      <artifactId>cutwatch-model</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.agrona</groupId>
      <artifactId>agrona</artifactId>
    </dependency>
  </dependencies>
</project>
