package tideline.client;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tideline.v1.ExecuteBatch;

/** One address of a name. Times are in milliseconds. */
final class Endpoint {
  /** As the start of a condition, this means that the condition does not hold. */
  static final double NEVER = Double.POSITIVE_INFINITY;

  private static final Pattern NAME_PATTERN = Pattern.compile("(\\[[^]]+]|[^:\\s/]+):(\\d{1,5})");

  /** What the answers on one connection have shown. */
  static final class Health {
    /** The node has shown the expected cluster id. */
    boolean isOpen;
    /** Since when a confirmation, the confirmation of a probe, and any message are due. */
    double unconfirmedSince = NEVER;
    double probedSince = NEVER;
    double silentSince = NEVER;
    /** Only then is silence not due to the client's own backlog. */
    boolean awaitsSecondConnection;
    double slowSince = NEVER;
    double healthySince = NEVER;
    double confirmationTime = -NEVER;
    double nextProbeTime = -NEVER;
    /** When the last confirmed probe was sent. */
    double confirmedProbeTime = -NEVER;
    /** A moving average. */
    double probeLatency;

    double getProbeDelay(double now) {
      return Math.max(probeLatency, now - probedSince);
    }

    void expectAnswer(double now) {
      unconfirmedSince = Math.min(unconfirmedSince, now);
      silentSince = Math.min(silentSince, now);
    }

    /** Returns for how long a confirmation has been due. Silence may count twice. */
    double getStallDuration(double now) {
      return Math.max(now - unconfirmedSince, awaitsSecondConnection ? 2 * (now - silentSince) : 0);
    }
  }

  /** HOST:PORT, from a ClusterDescription if {@code isDiscovered}, and otherwise from the caller. */
  final String name;
  final boolean isDiscovered;
  /** The requests that await their final answer, by tag. */
  final Map<Long, Request> sends = new HashMap<>();
  /** The address that the name last resolved to, or null. */
  InetAddress address;
  Connection connection;
  Health health = new Health();
  /** Why a connection has ended since the last confirmation, or null. */
  String failure;
  double nextConnectTime = -NEVER;

  Endpoint(String name, boolean isDiscovered) {
    this.name = name;
    this.isDiscovered = isDiscovered;
  }

  /** Returns the unresolved host and port, or null unless {@code name} is HOST:PORT. */
  static InetSocketAddress parseName(String name) {
    Matcher matcher = NAME_PATTERN.matcher(name);
    int port = matcher.matches() ? Integer.parseInt(matcher.group(2)) : 0;
    return port > 0 && port <= 0xffff ? InetSocketAddress.createUnresolved(matcher.group(1), port) : null;
  }

  void writeBatch(ExecuteBatch batch, double now) {
    health.expectAnswer(now);
    connection.writeBatch(batch);
  }

  String describeState() {
    if (failure != null)
      return name + ": " + failure;
    return name + (health.isOpen ? " is connected" : " has not accepted the connection");
  }
}
