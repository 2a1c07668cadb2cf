package tideline.client;

import static org.junit.Assert.assertEquals;
import static org.junit.Assert.assertFalse;
import static org.junit.Assert.assertTrue;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import org.junit.Test;
import tideline.v1.AbortReason;
import tideline.v1.Answer;
import tideline.v1.Cause;
import tideline.v1.ExecuteBatch;
import tideline.v1.Outcome;
import tideline.v1.ReadOptions;

/** Runs a dispatcher in virtual time. Each node confirms every send after its latency. */
public final class DispatcherTest {
  private final EndpointSet endpointSet =
      new EndpointSet(List.of("near:1", "far:1"), new ClientOptions(), SimulatedConnection::new);
  private final Dispatcher dispatcher = new Dispatcher(endpointSet, 0);
  private Map<String, Integer> latencies = Map.of("near:1", 70, "far:1", 150);
  /** A request, but not a probe, blocks its connection for this long. */
  private int transferTime;
  /** This delays all answers on the connection that gets the requests. */
  private int backlogDelay;
  /** The connections accept no further batch from the queue. */
  private boolean isBlocked;
  private int now;

  private final class SimulatedConnection implements Connection {
    private final Endpoint endpoint;
    /** Each answer with its time. */
    private final Deque<Map.Entry<Integer, Answer>> answers = new ArrayDeque<>();

    SimulatedConnection(Endpoint endpoint) {
      this.endpoint = endpoint;
    }

    @Override
    public boolean isWritable() {
      return !isBlocked;
    }

    @Override
    public void writeBatch(ExecuteBatch batch) {
      for (var send : batch.getTransactionsList()) {
        int time = now + latencies.get(endpoint.name) + (EndpointSet.isProbeTag(send.getTag()) ? 0 : transferTime);
        if (endpoint == endpointSet.current)
          time += backlogDelay;
        answers.add(Map.entry(time, Answer.newBuilder().setTag(send.getTag()).setOutcome(Outcome.COMMITTED).build()));
      }
    }

    @Override
    public void close() {}

    void deliverAnswers() {
      endpoint.health.isOpen = true;
      while (!answers.isEmpty() && answers.getFirst().getKey() <= now) {
        dispatcher.handleAnswers(endpoint, List.of(answers.removeFirst().getValue()), now);
      }
    }
  }

  @Test
  public void endpointChoiceFollowsLatency() {
    assertEquals("near:1", runLoad(70, 150, 3000));
    // The whole cluster is slow.
    assertEquals("near:1", runLoad(800, 700, 5000));
    assertEquals("near:1", runLoad(70, 150, 9000));
    assertEquals("far:1", runLoad(800, 150, 2000));
    assertEquals("far:1", runLoad(800, 150, 9000));
    assertEquals("far:1", runLoad(70, 150, 1900));
    assertEquals("near:1", runLoad(70, 150, 2000));
    assertEquals("far:1", runLoad(60_000, 150, 1100));
  }

  @Test
  public void ownBacklogCausesNoFailover() {
    backlogDelay = 800;
    for (int second = 0; second < 10; second++) assertEquals("near:1", runLoad(70, 150, 1000));
  }

  @Test
  public void transferLongerThanTheFailoverTimeoutFinishes() {
    transferTime = 7000;
    Request request = submitWrite();
    advanceTime(13_000, false);
    assertTrue(request.future.getNow(null) instanceof Result.Committed);
    assertEquals(3, request.sendCount);
  }

  @Test
  public void pinRenewalPassesTheBacklog() {
    isBlocked = true;
    Request write = submitWrite();
    ReadOptions options = ReadOptions.newBuilder().setMode(ReadOptions.Mode.PINNED).build();
    Request renewal = new Request(new Transaction(), new RequestOptions(), options, Runnable::run, now, 60_000);
    dispatcher.submitRequest(renewal);
    advanceTime(50, false);
    assertEquals(List.of(0, 1), List.of(write.sendCount, renewal.sendCount));
  }

  @Test
  public void overloadEndsRequestsThatWaitForTheStream() {
    advanceTime(1000, true);
    transferTime = 60_000;
    for (int count = 0; count < 1000; count++) submitWrite();
    advanceTime(10, false);
    isBlocked = true;
    Request queued = submitWrite();
    var refusal = Answer.newBuilder()
                      .setOutcome(Outcome.ABORTED)
                      .setAbortReason(AbortReason.OVERLOADED)
                      .setCause(Cause.CAUSE_WORKER_QUEUE);
    for (int tick = 0; tick < 450; tick++) {
      assertTrue(tick >= 300 || !queued.future.isDone());
      for (int count = 0; count < 5; count++) submitWrite();
      advanceTime(10, false);
      for (var answer : List.of(Answer.newBuilder().setOutcome(Outcome.COMMITTED), refusal)) {
        answer.setTag(endpointSet.current.sends.keySet().iterator().next());
        dispatcher.handleAnswers(endpointSet.current, List.of(answer.build()), now);
      }
    }
    assertEquals(0, queued.sendCount);
    assertTrue(queued.future.getNow(null) instanceof Result.Aborted aborted && aborted.cause() == refusal.getCause());
  }

  @Test
  public void idleClientNeedsNoTicksAndOneConnection() {
    runLoad(60_000, 150, 2000);
    assertFalse(advanceTime(6000, false));
    assertEquals(List.of(false, true), endpointSet.endpoints.stream().map(endpoint -> endpoint.health.isOpen).toList());
  }

  @Test
  public void cancelledRequestIsNotSent() {
    Request request = submitWrite();
    request.future.cancel(false);
    advanceTime(1000, false);
    assertEquals(0, request.sendCount);
  }

  @Test
  public void endpointKeepsItsAddressWhileTheNameHasIt() throws UnknownHostException {
    InetAddress[] addresses = new InetAddress[4];
    for (int index = 0; index < addresses.length; index++) addresses[index] = InetAddress.getByName("127.0.1." + index);
    endpointSet.assignAddresses(endpointSet.current, List.of(addresses).subList(0, 3));
    endpointSet.assignAddresses(endpointSet.current, List.of(addresses).subList(2, 4));
    assertEquals(Arrays.asList(addresses[3], null, addresses[2], null),
        endpointSet.endpoints.stream().map(endpoint -> endpoint.address).toList());
  }

  private Request submitWrite() {
    Transaction deposit = new Transaction().add(Key.of("ann", "balance"), 1);
    Request request = new Request(deposit, new RequestOptions(), null, Runnable::run, now, 60_000);
    dispatcher.submitRequest(request);
    return request;
  }

  /** Returns the name of the current endpoint after {@code duration}. */
  private String runLoad(int nearLatency, int farLatency, int duration) {
    latencies = Map.of("near:1", nearLatency, "far:1", farLatency);
    advanceTime(duration, true);
    return endpointSet.current.name;
  }

  /** Returns the result of the last tick. */
  private boolean advanceTime(int duration, boolean hasLoad) {
    boolean needsTick = false;
    for (int end = now + duration; now < end; now += 10) {
      if (hasLoad)
        submitWrite();
      needsTick = dispatcher.handleTick(now);
      for (Endpoint endpoint : endpointSet.endpoints) {
        if (endpoint.connection instanceof SimulatedConnection connection)
          connection.deliverAnswers();
      }
      if (endpointSet.secondConnection.connection instanceof SimulatedConnection second)
        second.deliverAnswers();
    }
    return needsTick;
  }
}
