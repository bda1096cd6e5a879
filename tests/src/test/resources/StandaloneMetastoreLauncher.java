import java.io.OutputStream;
import java.net.InetSocketAddress;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hive.metastore.IHMSHandler;
import org.apache.hadoop.hive.metastore.RetryingHMSHandler;
import org.apache.hadoop.hive.metastore.TUGIBasedProcessor;
import org.apache.hadoop.hive.metastore.conf.MetastoreConf;
import org.apache.hadoop.hive.metastore.security.TUGIContainingTransport;
import org.apache.thrift.server.TThreadPoolServer;
import org.apache.thrift.transport.TServerSocket;

/** Like MetastoreLauncher.java, for the standalone metastores 3 and 4. */
public final class StandaloneMetastoreLauncher {
  private static final String PACKAGE = "org.apache.hadoop.hive.metastore.";

  public static void main(String[] arguments) throws Exception {
    Configuration config = MetastoreConf.newMetastoreConf();
    // The defaults of these name classes of Hive's query engine.
    config.set("metastore.expression.proxy", PACKAGE + "DefaultPartitionExpressionProxy");
    config.set("metastore.task.threads.always", PACKAGE + "events.EventCleanerTask");
    for (String argument : arguments) {
      String[] setting = argument.split("=", 2);
      config.set(setting[0], setting[1]);
    }
    TServerSocket socket = new TServerSocket(new InetSocketAddress("127.0.0.1", 0));
    TThreadPoolServer.Args server =
        new TThreadPoolServer.Args(socket)
            .transportFactory(new TUGIContainingTransport.Factory())
            .processor(new TUGIBasedProcessor<>(createHandler(config)));
    new Thread(new TThreadPoolServer(server)::serve).start();
    System.out.println(socket.getServerSocket().getLocalPort());
    System.in.transferTo(OutputStream.nullOutputStream());
    Runtime.getRuntime().halt(0);
  }

  /** The classes differ between the releases. Only the jar of release 3 can create lock tables. */
  private static IHMSHandler createHandler(Configuration config) throws Exception {
    boolean isRelease3 = config.get("release").equals("3");
    if (isRelease3) {
      Class.forName(PACKAGE + "txn.TxnDbUtil")
          .getMethod("prepDb", Configuration.class)
          .invoke(null, config);
    }
    Object handler =
        Class.forName(PACKAGE + (isRelease3 ? "HiveMetaStore$HMSHandler" : "HMSHandler"))
            .getConstructor(String.class, Configuration.class)
            .newInstance("test", config);
    return (IHMSHandler)
        (isRelease3 ? RetryingHMSHandler.class : Class.forName(PACKAGE + "HMSHandlerProxyFactory"))
            .getMethod("getProxy", Configuration.class, IHMSHandler.class, boolean.class)
            .invoke(null, config, handler, false);
  }
}
