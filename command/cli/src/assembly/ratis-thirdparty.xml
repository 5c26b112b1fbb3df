<?xml version="1.0" encoding="UTF-8"?>
<!-- Ratis's libraries, without the native ones, which only its gRPC transport loads. -->
<assembly xmlns="http://maven.apache.org/ASSEMBLY/2.2.0">
  <id>ratis-thirdparty</id>
  <includeBaseDirectory>false</includeBaseDirectory>
  <dependencySets>
    <dependencySet>
      <useProjectArtifact>false</useProjectArtifact>
      <includes>
        <include>org.apache.ratis:ratis-thirdparty-misc</include>
      </includes>
      <unpack>true</unpack>
      <unpackOptions>
        <excludes>
          <exclude>META-INF/native/**</exclude>
        </excludes>
      </unpackOptions>
    </dependencySet>
  </dependencySets>
</assembly>
