import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import tideline.client.Client;
import tideline.client.ClientOptions;
import tideline.client.Result;
import tideline.client.Value;

/** Makes random payments until standard input ends, and then checks that each applied exactly once. */
public final class Main {
  private static final int ACCOUNT_COUNT = 1000;
  private static final long OPENING_BALANCE = 1_000_000_000;

  private final Wallet wallet;
  private final String runId = "java-" + Long.toString(System.currentTimeMillis(), 36);
  private final List<String> accounts =
      IntStream.range(0, ACCOUNT_COUNT).mapToObj(index -> "virginia/" + runId + "-" + index).toList();
  private final AtomicLongArray balanceChanges = new AtomicLongArray(ACCOUNT_COUNT);
  private final AtomicLong confirmedCount = new AtomicLong();
  /** Completes with the first payment that does not commit. */
  private final CompletableFuture<Result> failure = new CompletableFuture<>();

  private Main(Wallet wallet) {
    this.wallet = wallet;
  }

  public static void main(String[] arguments) throws InterruptedException {
    if (arguments.length < 3) {
      throw new IllegalArgumentException("usage: Main PAYMENTS_PER_SECOND CONCURRENCY ENDPOINT...");
    }
    ScheduledExecutorService threads = Executors.newScheduledThreadPool(2);
    try (Client client = new Client(
             List.of(arguments).subList(2, arguments.length), new ClientOptions().setTimeout(Duration.ofMinutes(1)))) {
      Main run = new Main(new Wallet(client));
      run.wallet.openAccounts(run.runId, run.accounts, OPENING_BALANCE).join().requireCommit();
      Runnable printProgress = () -> System.out.println("confirmed " + run.confirmedCount);
      threads.scheduleAtFixedRate(printProgress, 100, 100, TimeUnit.MILLISECONDS);
      Future<?> endOfInput = threads.submit(System.in::readAllBytes);
      run.makePayments(Integer.parseInt(arguments[0]), Integer.parseInt(arguments[1]), endOfInput);
      run.checkBalances();
    } finally {
      threads.shutdown();
    }
    System.out.println("each payment applied once");
  }

  private void makePayments(int rate, int concurrency, Future<?> endOfInput) throws InterruptedException {
    Semaphore capacity = new Semaphore(concurrency);
    long startNanos = System.nanoTime();
    for (long number = 1; !endOfInput.isDone(); number++) {
      TimeUnit.NANOSECONDS.sleep(startNanos + number * 1_000_000_000 / rate - System.nanoTime());
      capacity.acquire();
      int payer = (int) (number % ACCOUNT_COUNT);
      int payee = ThreadLocalRandom.current().nextInt(ACCOUNT_COUNT);
      long amount = 1 + number % 97;
      var payment = new Wallet.Payment(runId + "-" + number, accounts.get(payer), accounts.get(payee), amount);
      wallet.transferMoney(payment).thenAccept(result -> {
        if (result instanceof Result.Committed) {
          balanceChanges.addAndGet(payer, -amount);
          balanceChanges.addAndGet(payee, amount);
          confirmedCount.incrementAndGet();
        } else {
          failure.complete(result);
        }
        capacity.release();
      });
    }
    capacity.acquire(concurrency);
    if (failure.isDone())
      failure.join().requireCommit();
  }

  private void checkBalances() {
    Map<Integer, Value> balances = wallet.getBalances(accounts);
    for (int index = 0; index < ACCOUNT_COUNT; index++) {
      long balance = balances.get(index).asLong();
      long expected = OPENING_BALANCE + balanceChanges.get(index);
      if (balance != expected) {
        throw new IllegalStateException(accounts.get(index) + " has the balance " + balance + ", expected " + expected);
      }
    }
  }
}
