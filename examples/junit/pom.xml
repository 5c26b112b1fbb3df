<?xml version="1.0" encoding="UTF-8"?>
<!-- A project of its own, as a user's would be. It is not a module of Cutwatch's build. -->
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>example</groupId>
  <artifactId>watched-tests</artifactId>
  <version>1</version>

  <properties>
    <maven.compiler.release>17</maven.compiler.release>
    <project.build.sourceEncoding>UTF-8</project.build.sourceEncoding>
    <cutwatch.version>0.6.0</cutwatch.version>
  </properties>

  <dependencies>
    <dependency>
      <groupId>io.cutwatch</groupId>
      <artifactId>cutwatch-probe</artifactId>
      <version>${cutwatch.version}</version>
    </dependency>
    <dependency>
      <groupId>io.cutwatch</groupId>
      <artifactId>cutwatch-junit</artifactId>
      <version>${cutwatch.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.junit.jupiter</groupId>
      <artifactId>junit-jupiter</artifactId>
      <version>5.14.4</version>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-compiler-plugin</artifactId>
        <version>3.14.0</version>
      </plugin>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <version>3.5.3</version>
      </plugin>
    </plugins>
  </build>

  <profiles>
    <!-- With -Dcutwatch.repository=URL, Cutwatch comes from there and need not be installed. -->
    <profile>
      <id>deployed</id>
      <activation>
        <property>
          <name>cutwatch.repository</name>
        </property>
      </activation>
      <repositories>
        <repository>
          <id>cutwatch</id>
          <url>${cutwatch.repository}</url>
        </repository>
      </repositories>
    </profile>
  </profiles>
</project>
