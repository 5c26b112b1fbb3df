<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.cutwatch</groupId>
    <artifactId>cutwatch-parent</artifactId>
    <version>0.6.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>cutwatch-probe</artifactId>
  <description>The client library: stamps messages, keeps flags and spools its process's history.</description>

  <properties>
    <maven.javadoc.skip>false</maven.javadoc.skip>
    <!-- Its races, and its promise to allocate nothing, must be tested on optimized code. -->
    <test.jvm.flags>-XX:TieredStopAtLevel=4</test.jvm.flags>
  </properties>
</project>
