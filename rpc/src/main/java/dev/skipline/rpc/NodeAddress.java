package dev.skipline.rpc;

/** The advertised address of a node's RPC port. */
public record NodeAddress(String host, int port) {
  @Override
  public String toString() {
    return (host.contains(":") && !host.startsWith("[") ? "[" + host + "]" : host) + ":" + port;
  }
}
