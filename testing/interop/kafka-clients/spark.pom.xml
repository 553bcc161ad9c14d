<!-- Only lists the jars of Spark's Kafka source that pyspark lacks. `cargo xtask test` copies them into target/kafka/spark. -->
<project>
  <modelVersion>4.0.0</modelVersion>
  <groupId>tallyfs.interop</groupId>
  <artifactId>spark</artifactId>
  <version>1</version>
  <packaging>pom</packaging>
  <dependencies>
    <dependency>
      <groupId>org.apache.spark</groupId><artifactId>spark-sql-kafka-0-10_2.13</artifactId><version>4.3.0</version>
      <exclusions><exclusion><groupId>org.apache.hadoop</groupId><artifactId>*</artifactId></exclusion></exclusions>
    </dependency>
  </dependencies>
</project>
