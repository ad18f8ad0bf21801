<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.skipline</groupId>
    <artifactId>skipline</artifactId>
    <version>0.2.1</version>
  </parent>
  <artifactId>skipline-engine</artifactId>
  <dependencies>
    <dependency>
      <groupId>dev.skipline</groupId>
      <artifactId>skipline-storage</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.datadoghq</groupId>
      <artifactId>sketches-java</artifactId>
      <version>0.8.3</version>
    </dependency>
  </dependencies>
</project>
