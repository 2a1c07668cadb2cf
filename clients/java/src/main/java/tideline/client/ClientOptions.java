package tideline.client;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;

/** The settings of a client, which copies them. */
public final class ClientOptions {
  String clusterId = "";
  /** Null without TLS. */
  TlsFiles tlsFiles;
  String serverName = "";
  long timeoutMs = 10_000;
  long failoverTimeoutMs = 1000;
  int resendBudget = 30_000;
  boolean discoverNodes = true;
  Executor executor = ForkJoinPool.commonPool();

  /** Nothing is sent to a node with another cluster_id. Empty means that of the first node that answers. */
  public ClientOptions setClusterId(String clusterId) {
    this.clusterId = Objects.requireNonNull(clusterId);
    return this;
  }

  /**
   * Reads the PEM files that {@code tideline certificates} creates, now and for each connection. Only that authority is
   * trusted, and no server whose serial number {@code caFile} has in a line {@code revoked_serial=HEX}.
   */
  public ClientOptions setTls(Path caFile, Path certificateFile, Path keyFile) throws IOException {
    tlsFiles = new TlsFiles(caFile, certificateFile, keyFile);
    return this;
  }

  /** Sets the name that a node's certificate must have. Empty means the host of its endpoint. */
  public ClientOptions setServerName(String serverName) {
    this.serverName = Objects.requireNonNull(serverName);
    return this;
  }

  /** Sets the default time for all sends of a request together, which is otherwise 10 s. */
  public ClientOptions setTimeout(Duration timeout) {
    timeoutMs = Arguments.convertToMilliseconds("timeout", timeout);
    return this;
  }

  /**
   * Sets how long a node may confirm nothing before requests move to another. The default is 1 s. A node that
   * does not respond at all gets half of it.
   */
  public ClientOptions setFailoverTimeout(Duration timeout) {
    failoverTimeoutMs = Arguments.convertToMilliseconds("timeout", timeout);
    return this;
  }

  /**
   * Sets how many requests that an overloaded cluster refused may wait for spare capacity. The default is
   * 30,000. Once a backlog has grown 3 to 12 s, none waits until the refusals stop. A bulk loader, which always
   * prefers to wait, sets Integer.MAX_VALUE.
   */
  public ClientOptions setResendBudget(int count) {
    if (count < 0)
      throw new IllegalArgumentException("count is " + count + "; it must not be negative");
    resendBudget = count;
    return this;
  }

  /** Lets the client fail over to nodes that only the cluster has named. The default is true. */
  public ClientOptions setDiscoverNodes(boolean discoverNodes) {
    this.discoverNodes = discoverNodes;
    return this;
  }

  /** Sets the executor that completes futures and runs listeners. The default is the common pool. */
  public ClientOptions setExecutor(Executor executor) {
    this.executor = Objects.requireNonNull(executor);
    return this;
  }
}
