<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.cutwatch</groupId>
    <artifactId>cutwatch-parent</artifactId>
    <version>0.6.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>cutwatch-checker</artifactId>
  <description>Turns histories and a watch into the earliest matches.</description>

  <dependencies>
    <dependency>
      <groupId>io.cutwatch</groupId>
      <artifactId>cutwatch-model</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.cutwatch</groupId>
      <artifactId>cutwatch-probe</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.agrona</groupId>
      <artifactId>agrona</artifactId>
      <version>${agrona.version}</version>
    </dependency>
  </dependencies>
</project>
