import java.io.OutputStream;
import java.net.InetSocketAddress;
import org.apache.hadoop.hive.conf.HiveConf;
import org.apache.hadoop.hive.metastore.HiveMetaStore;
import org.apache.hadoop.hive.metastore.MetaStoreUtils;
import org.apache.hadoop.hive.metastore.TUGIBasedProcessor;
import org.apache.hadoop.hive.thrift.TUGIContainingTransport;
import org.apache.hadoop.hive.metastore.api.ThriftHiveMetastore;
import org.apache.hadoop.hive.metastore.txn.TxnDbUtil;
import org.apache.hadoop.hive.thrift.HadoopThriftAuthBridge;
import org.apache.hadoop.hive.shims.ShimLoader;
import org.apache.hadoop.security.UserGroupInformation;
import org.apache.thrift.server.TThreadPoolServer;
import org.apache.thrift.transport.TServerSocket;

/**
 * Serves the Hive Metastore of PySpark's jars until standard input ends. Hive's own main method
 * binds every interface. The arguments are NAME=VALUE settings; the port is printed when it is
 * ready. See MetastoreServer.java.
 */
public final class MetastoreLauncher {
  public static void main(String[] arguments) throws Exception {
    HiveConf config = new HiveConf();
    for (String argument : arguments) {
      String[] setting = argument.split("=", 2);
      config.set(setting[0], setting[1]);
    }
    UserGroupInformation.setConfiguration(config);
    // Creates the tables of the lock service, which Iceberg's commits use.
    if (config.getVar(HiveConf.ConfVars.METASTORECONNECTURLKEY).contains(":memory:")) {
      TxnDbUtil.prepDb(config);
    }
    TServerSocket socket = new TServerSocket(new InetSocketAddress("127.0.0.1", 0));
    TThreadPoolServer.Args server = new TThreadPoolServer.Args(socket);
    if (config.getBoolVar(HiveConf.ConfVars.METASTORE_USE_THRIFT_SASL)) {
      HadoopThriftAuthBridge.Server sasl =
          ShimLoader.getHadoopThriftAuthBridge()
              .createServer(
                  config.getVar(HiveConf.ConfVars.METASTORE_KERBEROS_KEYTAB_FILE),
                  config.getVar(HiveConf.ConfVars.METASTORE_KERBEROS_PRINCIPAL));
      server
          .transportFactory(
              sasl.createTransportFactory(MetaStoreUtils.getMetaStoreSaslProperties(config)))
          .processor(sasl.wrapProcessor(new ThriftHiveMetastore.Processor<>(createHandler(config))));
    } else {
      server
          .transportFactory(new TUGIContainingTransport.Factory())
          .processor(new TUGIBasedProcessor<>(createHandler(config)));
    }
    new Thread(new TThreadPoolServer(server)::serve).start();
    System.out.println(socket.getServerSocket().getLocalPort());
    System.in.transferTo(OutputStream.nullOutputStream());
    Runtime.getRuntime().halt(0);
  }

  private static ThriftHiveMetastore.Iface createHandler(HiveConf config) throws Exception {
    return HiveMetaStore.newRetryingHMSHandler("test", config, false);
  }
}
