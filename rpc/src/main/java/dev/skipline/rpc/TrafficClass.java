package dev.skipline.rpc;

import dev.skipline.core.codec.Tag;

/** Each class has its own connections and event loops, so that it does not wait behind another. */
public enum TrafficClass {
  /** Small messages. */
  @Tag(1)
  QUERY(0, 1),

  /** Messages that may be large, such as the results of queries. */
  @Tag(2)
  BULK(1, 1),

  /** File data. Packet loss and one core's encryption limit a single TCP connection. */
  @Tag(3)
  TRANSFER(2, 8);

  /** The length of the HELLO payload that announces the class. */
  final int helloLength;

  final int maxConnectionCount;

  TrafficClass(int helloLength, int maxConnectionCount) {
    this.helloLength = helloLength;
    this.maxConnectionCount = maxConnectionCount;
  }

  static TrafficClass fromHello(Frame hello) {
    return switch (hello.payload().remaining()) {
      case 0 -> QUERY;
      case 1 -> BULK;
      default -> TRANSFER;
    };
  }
}
