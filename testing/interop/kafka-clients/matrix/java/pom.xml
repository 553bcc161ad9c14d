<!-- Only lists the jars that `build` copies. -->
<project>
  <modelVersion>4.0.0</modelVersion>
  <groupId>tallyfs.interop</groupId>
  <artifactId>kafka-matrix</artifactId>
  <version>1</version>
  <packaging>pom</packaging>
  <dependencies>
    <dependency><groupId>org.apache.kafka</groupId><artifactId>kafka-clients</artifactId><version>4.4.0</version></dependency>
    <dependency><groupId>org.slf4j</groupId><artifactId>slf4j-simple</artifactId><version>1.7.36</version></dependency>
  </dependencies>
</project>
