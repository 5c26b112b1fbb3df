<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.cutwatch</groupId>
    <artifactId>cutwatch-parent</artifactId>
    <version>0.6.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>cutwatch-store</artifactId>
  <description>Keeps histories: three copies, confirmed once two have synced.</description>

  <dependencies>
    <dependency>
      <groupId>io.cutwatch</groupId>
      <artifactId>cutwatch-wire</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.agrona</groupId>
      <artifactId>agrona</artifactId>
    </dependency>
  </dependencies>
</project>
