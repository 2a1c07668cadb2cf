package tideline.client;

import static tideline.client.Endpoint.NEVER;

import java.net.InetAddress;
import java.net.ProtocolException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import tideline.v1.ClusterDescription;
import tideline.v1.ExecuteBatch;

/** Chooses the endpoint that gets the requests (docs/internals/clients.md): a state machine without I/O. */
final class EndpointSet {
  /**
   * Connections that only probes have used, and the timer of an idle client, last this many failover
   * timeouts.
   */
  static final int IDLE_TIMEOUTS = 5;
  /** A preferred endpoint gets the requests back after it has been healthy for this many. */
  private static final int RETURN_TIMEOUTS = 2;
  private static final int LOOK_UPS_PER_PROBE = 4;
  private static final int MAX_DISCOVERED_NODES_PER_SITE = 2;

  /** In order of preference. */
  final List<Endpoint> endpoints = new ArrayList<>();
  final double failoverTimeout;
  Endpoint current;
  /** Another connection to the current node, which tells a slow node from a backlog of this client's own requests. */
  Endpoint secondConnection = new Endpoint("", false);

  private final double probeInterval;
  private final Function<Endpoint, Connection> connectionFactory;
  private final boolean discoverNodes;
  private String clusterId;
  /** All endpoints are probed until this time. */
  private double probeAllUntil = -NEVER;

  EndpointSet(List<String> names, ClientOptions options, Function<Endpoint, Connection> connectionFactory) {
    if (names.isEmpty())
      throw new IllegalArgumentException("endpoints is empty");
    for (String name : new LinkedHashSet<>(names)) {
      if (Endpoint.parseName(name) == null) {
        throw new IllegalArgumentException("endpoint \"" + name + "\" is not HOST:PORT");
      }
      endpoints.add(new Endpoint(name, false));
    }
    current = endpoints.get(0);
    clusterId = options.clusterId;
    discoverNodes = options.discoverNodes;
    failoverTimeout = options.failoverTimeoutMs;
    probeInterval = failoverTimeout / 3;
    this.connectionFactory = connectionFactory;
  }

  /** The tag of a request is even. That of a probe is odd, and holds the time at which it was sent. */
  static boolean isProbeTag(long tag) {
    return tag % 2 == 1;
  }

  /** Gives each address of a name an endpoint. An endpoint that is left over has no address. */
  void assignAddresses(Endpoint resolved, List<InetAddress> addresses) {
    List<Endpoint> siblings = endpoints.stream().filter(other -> other.name.equals(resolved.name)).toList();
    Set<InetAddress> newAddresses = new LinkedHashSet<>(addresses);
    for (Endpoint sibling : siblings) {
      if (!newAddresses.remove(sibling.address))
        sibling.address = null;
    }
    int endIndex = endpoints.indexOf(siblings.get(0)) + siblings.size();
    for (InetAddress address : newAddresses) {
      Endpoint unassigned = findEndpoint(other -> siblings.contains(other) && other.address == null).orElse(null);
      if (unassigned == null) {
        unassigned = new Endpoint(resolved.name, resolved.isDiscovered);
        endpoints.add(endIndex++, unassigned);
      }
      unassigned.address = address;
    }
  }

  /** Opens {@code endpoint}, and adopts its node's list of the other nodes. */
  void acceptDescription(Endpoint endpoint, ClusterDescription description) throws ProtocolException {
    if (description.getClusterId().isEmpty() || description.getApiVersion() < 1) {
      throw new ProtocolException(
          "the node has version \"" + description.getVersion() + "\"; this library needs 0.3.0 or later");
    }
    if (clusterId.isEmpty())
      clusterId = description.getClusterId();
    if (!clusterId.equals(description.getClusterId())) {
      throw new ProtocolException("the node belongs to cluster " + description.getClusterId() + ", not " + clusterId);
    }
    endpoint.health.isOpen = true;
    if (!discoverNodes)
      return;
    Set<String> names = new LinkedHashSet<>();
    Map<String, Integer> nodeCounts = new HashMap<>();
    for (var node : description.getNodesList()) {
      if (nodeCounts.merge(node.getSite(), 1, Integer::sum) <= MAX_DISCOVERED_NODES_PER_SITE)
        names.add(node.getClientAddress());
    }
    endpoints.removeIf(
        other -> other.isDiscovered && !names.contains(other.name) && other.connection == null && other != current);
    endpoints.forEach(other -> names.remove(other.name));
    for (String name : names) {
      if (Endpoint.parseName(name) != null)
        endpoints.add(new Endpoint(name, true));
    }
  }

  /** Requires that {@code endpoint} has no sends. */
  void closeConnection(Endpoint endpoint, String failure, double now) {
    if (endpoint.connection != null)
      endpoint.connection.close();
    endpoint.connection = null;
    endpoint.health = new Endpoint.Health();
    endpoint.failure = failure;
    endpoint.nextConnectTime = now + Math.min(failoverTimeout, 1000) / 4;
  }

  /** Takes an answer that the node can only have given while it reaches the cluster. */
  void recordConfirmation(Endpoint endpoint, long tag, Request request, double now) {
    Endpoint.Health health = endpoint.health;
    endpoint.failure = null;
    health.unconfirmedSince = NEVER;
    health.confirmationTime = now;
    double sendTime = isProbeTag(tag) ? tag >> 1 : request.sendTime;
    if (!isProbeTag(tag)) {
      if (now - sendTime >= probeInterval)
        probeAll(now);
    } else if (sendTime > health.confirmedProbeTime) {
      if (sendTime - health.confirmedProbeTime > failoverTimeout)
        health.probeLatency = now - sendTime;
      health.probeLatency = (health.probeLatency + now - sendTime) / 2;
      health.confirmedProbeTime = sendTime;
      health.probedSince = NEVER;
    }
  }

  /** Returns another healthy endpoint, or null. Successive values of {@code attempt} select each in turn. */
  Endpoint findAlternative(int attempt, double now) {
    probeAll(now);
    List<Endpoint> others =
        endpoints.stream().filter(other -> other != current && other.health.healthySince <= now).toList();
    return others.isEmpty() ? null : others.get(attempt % others.size());
  }

  /** It also starts a check of the endpoints, so that a later call names a working one first. */
  FeedReader.Targets listFeedTargets(double now) {
    // Without an id, a node of another cluster could answer first.
    if (!clusterId.isEmpty())
      probeAll(now);
    Stream<Endpoint> nodes = Stream.concat(Stream.of(current), endpoints.stream());
    return new FeedReader.Targets(
        clusterId, nodes.map(node -> new FeedReader.Target(node.name, node.address)).toList());
  }

  /** Chooses the current endpoint, and opens, probes and closes connections. */
  void updateConnections(double now, boolean isIdle) {
    updateHealth(now);
    current = chooseEndpoint(now).orElse(current);
    if (current.failure != null || now - current.health.unconfirmedSince >= probeInterval)
      probeAll(now);
    boolean isPreferred = current != endpoints.get(0);
    for (Endpoint endpoint : endpoints) {
      boolean needsProbe = !isIdle && (isPreferred || now < probeAllUntil);
      boolean isUnused = isIdle || !isPreferred && now - probeAllUntil >= IDLE_TIMEOUTS * failoverTimeout;
      if (endpoint.connection == null) {
        if ((needsProbe || endpoint == current && !isIdle) && now >= endpoint.nextConnectTime) {
          endpoint.connection = connectionFactory.apply(endpoint);
          endpoint.health.expectAnswer(now);
        }
      } else if (isUnused && endpoint != current && endpoint.sends.isEmpty()) {
        closeConnection(endpoint, endpoint.failure, now);
      } else if (needsProbe && endpoint.health.isOpen && now >= endpoint.health.nextProbeTime) {
        sendProbe(endpoint, now);
      }
      isPreferred &= endpoint != current;
    }
    updateSecondConnection(now, !isIdle && now < probeAllUntil);
  }

  private void updateSecondConnection(double now, boolean isProbing) {
    Endpoint second = secondConnection;
    if (second.connection == null) {
      double silenceTime = current.health.isOpen ? current.health.silentSince + probeInterval : NEVER;
      if (!isProbing || now < Math.max(Math.min(current.health.slowSince, silenceTime), second.nextConnectTime))
        return;
      secondConnection = new Endpoint(current.name, current.isDiscovered);
      secondConnection.address = current.address;
      secondConnection.connection = connectionFactory.apply(secondConnection);
    } else if (!isProbing || !second.name.equals(current.name) || !Objects.equals(second.address, current.address)) {
      closeConnection(second, null, now);
    } else if (second.health.isOpen && now >= second.health.nextProbeTime) {
      sendProbe(second, now);
    }
  }

  private Optional<Endpoint> findEndpoint(Predicate<Endpoint> condition) {
    return endpoints.stream().filter(condition).findFirst();
  }

  private void probeAll(double now) {
    probeAllUntil = now + failoverTimeout;
  }

  private boolean isConfirming(Endpoint endpoint, double now) {
    return Math.max(now - endpoint.health.confirmationTime, endpoint.health.getStallDuration(now)) < failoverTimeout;
  }

  private boolean hasFailed(Endpoint endpoint, double now) {
    return endpoint.failure != null
        || Math.max(endpoint.health.getStallDuration(now), now - endpoint.health.slowSince) >= failoverTimeout;
  }

  private void updateHealth(double now) {
    current.health.awaitsSecondConnection = secondConnection.connection != null && !secondConnection.health.isOpen;
    double minDelay = NEVER;
    for (Endpoint endpoint : endpoints) {
      if (isConfirming(endpoint, now) && endpoint.health.confirmedProbeTime > -NEVER) {
        minDelay = Math.min(minDelay, endpoint.health.getProbeDelay(now));
      }
    }
    double maxDelay = 2 * minDelay + failoverTimeout / 5;
    boolean hasOwnBacklog =
        isConfirming(secondConnection, now) && secondConnection.health.getProbeDelay(now) <= maxDelay;
    for (Endpoint endpoint : endpoints) {
      Endpoint.Health health = endpoint.health;
      boolean isSlow = health.getProbeDelay(now) > maxDelay && !(endpoint == current && hasOwnBacklog);
      health.slowSince = isSlow ? Math.min(health.slowSince, now) : NEVER;
      health.healthySince = !isSlow && isConfirming(endpoint, now) ? Math.min(health.healthySince, now) : NEVER;
    }
  }

  private Optional<Endpoint> chooseEndpoint(double now) {
    if (!hasFailed(current, now)) {
      double returnTime = now - RETURN_TIMEOUTS * failoverTimeout;
      return findEndpoint(other -> other == current || other.health.healthySince <= returnTime);
    }
    Optional<Endpoint> healthy = findEndpoint(other -> other.health.healthySince <= now);
    if (healthy.isPresent() || current.health.isOpen)
      return healthy;
    // The current endpoint can take no request, so one that has confirmed nothing is tried at once.
    return findEndpoint(other -> !hasFailed(other, now)).or(() -> findEndpoint(other -> other.health.isOpen));
  }

  private void sendProbe(Endpoint endpoint, double now) {
    // All endpoints look up the same partitions in one interval, so that their latencies are comparable.
    long round = (long) (now / probeInterval);
    ExecuteBatch.Builder batch = ExecuteBatch.newBuilder();
    for (int index = 0; index < LOOK_UPS_PER_PROBE; index++) {
      Transaction lookUp = Transaction.makeLookUp(Key.of("probe-" + round + "-" + index, "probe"));
      batch.addTransactionsBuilder().addAllOperations(lookUp.operations).setTag(2 * (long) now + 1).setFinalOnly(true);
    }
    endpoint.health.nextProbeTime = now + probeInterval;
    endpoint.health.probedSince = Math.min(endpoint.health.probedSince, now);
    endpoint.writeBatch(batch.build(), now);
  }
}
