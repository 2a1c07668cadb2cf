package tideline.client;

import io.grpc.ChannelCredentials;
import io.grpc.InsecureChannelCredentials;
import io.grpc.TlsChannelCredentials;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;

/** The settings of a client, which copies them. */
public final class ClientOptions {
  String clusterId = "";
  ChannelCredentials credentials = InsecureChannelCredentials.create();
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

  /** Reads the PEM files that {@code tideline certificates} creates. Only that authority is trusted. */
  public ClientOptions setTls(Path caFile, Path certificateFile, Path keyFile) throws IOException {
    for (Path path : List.of(caFile, certificateFile)) {
      // gRPC would parse the file only when it connects.
      try (InputStream input = Files.newInputStream(path)) {
        CertificateFactory.getInstance("X.509").generateCertificate(input);
      } catch (CertificateException exception) {
        throw new IOException(path + " has no valid certificate: " + exception.getMessage(), exception);
      }
    }
    credentials = TlsChannelCredentials.newBuilder()
                      .trustManager(caFile.toFile())
                      .keyManager(certificateFile.toFile(), keyFile.toFile())
                      .build();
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
