<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.cutwatch</groupId>
    <artifactId>cutwatch-parent</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>cutwatch-os</artifactId>
  <description>What the JDK lacks for files and threads, written once for the other parts.</description>
</project>
