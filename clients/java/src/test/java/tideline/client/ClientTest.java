package tideline.client;

import static org.junit.Assert.assertEquals;
import static org.junit.Assert.assertThrows;
import static org.junit.Assert.assertTrue;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.Test;
import org.junit.function.ThrowingRunnable;

public final class ClientTest {
  private static final Key BALANCE = Key.of("ann", "balance");
  private static final Transaction DEPOSIT = new Transaction().add(BALANCE, 1);

  @Test
  public void invalidArgumentThrowsAndAddsNoOperation() {
    Transaction transaction = new Transaction();
    Read read = transaction.read(BALANCE);
    Read foreignRead = new Transaction().read(BALANCE);
    expectError("another transaction", () -> transaction.put(BALANCE, foreignRead));
    expectError("another transaction", () -> transaction.add(BALANCE, 1, AddOption.min(foreignRead.negate())));
    expectError("another transaction", () -> read.add(foreignRead));
    expectError("value is Absent", () -> transaction.put(BALANCE, new Value.Absent()));
    expectError("limit is -1", () -> transaction.scan(Range.ofPrefix(BALANCE).withLimit(-1)));
    expectError("onlyIf must follow", () -> new Transaction().onlyIf(Expression.of(1)));
    expectError("requestId is empty", () -> new RequestOptions().setRequestId(""));
    expectError("unpaired surrogate", () -> new RequestOptions().setRequestId("order-\ud83d"));
    expectError("must be positive", () -> new ClientOptions().setTimeout(Duration.ZERO));
    assertEquals(1, transaction.getOperationCount());
  }

  @Test(timeout = 120_000)
  public void dependentStageMayBlockOnAnotherCall() throws IOException {
    try (ServerSocket socket = openSocket();
         Client client = createClient(socket, new ClientOptions().setTimeout(Duration.ofMillis(50)))) {
      Result result = client.execute(DEPOSIT).thenApply(first -> client.lookUp("ann", "order-1").join()).join();
      assertThrows(UnsettledException.class, result::requireCommit);
    }
  }

  @Test(timeout = 120_000)
  public void closeCompletesFuturesAlthoughTheExecutorHasStopped() throws IOException {
    ExecutorService executor = Executors.newSingleThreadExecutor();
    executor.shutdown();
    try (ServerSocket socket = openSocket()) {
      Client client = createClient(socket, new ClientOptions().setExecutor(executor).setTimeout(Duration.ofDays(99)));
      var unfinished = client.execute(DEPOSIT);
      client.close();
      assertThrows(FailedException.class, unfinished.join()::requireCommit);
      assertThrows(FailedException.class, client.execute(DEPOSIT).join()::requireCommit);
    }
  }

  /** The socket never answers. */
  private static ServerSocket openSocket() throws IOException {
    return new ServerSocket(0, 8, InetAddress.getByName("127.0.0.1"));
  }

  private static Client createClient(ServerSocket socket, ClientOptions options) {
    return new Client(List.of("127.0.0.1:" + socket.getLocalPort()), options);
  }

  private static void expectError(String expected, ThrowingRunnable call) {
    String message = assertThrows(RuntimeException.class, call).getMessage();
    assertTrue(message, message.contains(expected));
  }
}
