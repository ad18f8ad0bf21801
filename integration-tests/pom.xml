<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.skipline</groupId>
    <artifactId>skipline</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>skipline-integration-tests</artifactId>
  <properties>
    <!-- The number of test classes that run at once. -->
    <integration.forks>1</integration.forks>
  </properties>
  <dependencies>
    <dependency>
      <groupId>dev.skipline</groupId>
      <artifactId>skipline-benchmark</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
  <build>
    <plugins>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <forkCount>${integration.forks}</forkCount>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
