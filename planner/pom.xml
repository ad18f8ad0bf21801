<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.skipline</groupId>
    <artifactId>skipline</artifactId>
    <version>0.2.1</version>
  </parent>
  <artifactId>skipline-planner</artifactId>
  <dependencies>
    <dependency>
      <groupId>dev.skipline</groupId>
      <artifactId>skipline-sql</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>tools.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
    </dependency>
    <dependency>
      <groupId>com.github.ben-manes.caffeine</groupId>
      <artifactId>caffeine</artifactId>
      <version>3.3.1</version>
    </dependency>
  </dependencies>
</project>
