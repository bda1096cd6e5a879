<?xml version="1.0" encoding="UTF-8"?>
<!-- Replaces defaults of Hadoop. A site's own files override these values. -->
<configuration>
  <!-- Hadoop's retries take minutes. RetryPolicy repeats a request instead, and fails early for a wrong address. -->
  <property><name>dfs.client.failover.max.attempts</name><value>4</value></property>
  <property><name>dfs.client.failover.sleep.base.millis</name><value>100</value></property>
  <property><name>dfs.client.retry.max.attempts</name><value>2</value></property>
  <property><name>ipc.client.connect.max.retries</name><value>0</value></property>
  <property><name>ipc.client.connect.max.retries.on.timeouts</name><value>0</value></property>
  <property><name>ipc.client.connect.timeout</name><value>10000</value></property>
  <property><name>ipc.client.rpc-timeout.ms</name><value>60000</value></property>
  <property><name>dfs.client.retry.window.base</name><value>100</value></property>
  <!-- An expired ticket is replaced between these attempts. -->
  <property><name>ipc.client.connect.max.retries.on.sasl</name><value>2</value></property>
  <property><name>hadoop.kerberos.min.seconds.before.relogin</name><value>1</value></property>
  <!-- Closing a file polls for the DataNodes' reports, by default every 400 ms. These delays total 82 s. -->
  <property><name>dfs.client.block.write.locateFollowingBlock.initial.delay.ms</name><value>5</value></property>
  <property><name>dfs.client.block.write.locateFollowingBlock.retries</name><value>14</value></property>
  <!-- A scan has many concurrent reads, and each new connection needs a SASL handshake. -->
  <property><name>dfs.client.socketcache.capacity</name><value>128</value></property>
</configuration>
