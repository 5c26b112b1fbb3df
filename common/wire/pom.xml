<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.cutwatch</groupId>
    <artifactId>cutwatch-parent</artifactId>
    <version>0.6.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>cutwatch-wire</artifactId>
  <description>The messages between shippers and stores, their transport, and the cluster's credential.</description>

  <dependencies>
    <dependency>
      <groupId>io.cutwatch</groupId>
      <artifactId>cutwatch-model</artifactId>
      <version>${project.version}</version>
    </dependency>
    <!-- Optional, to keep native code off the class path of users' tests. -->
    <dependency>
      <groupId>net.java.dev.jna</groupId>
      <artifactId>jna</artifactId>
      <optional>true</optional>
    </dependency>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-api</artifactId>
    </dependency>
  </dependencies>
</project>
