package io.willow.coordinator.raft;

import org.apache.ratis.conf.Parameters;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;

/** Selects {@link RatisRpc} as the Ratis transport. Ratis instantiates this class by name. */
public final class RatisRpcType implements RpcType {
  static final String FACTORY_PARAMETER = "willow.rpc.factory";

  @Override
  public String name() {
    return RatisRpcType.class.getName();
  }

  @Override
  public RpcFactory newFactory(Parameters parameters) {
    return parameters.getNonNull(FACTORY_PARAMETER, RatisRpc.class);
  }
}
