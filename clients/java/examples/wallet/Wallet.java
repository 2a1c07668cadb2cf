import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import tideline.client.AddOption;
import tideline.client.Client;
import tideline.client.Key;
import tideline.client.RequestOptions;
import tideline.client.Result;
import tideline.client.SnapshotOptions;
import tideline.client.Transaction;
import tideline.client.Value;

/** Keeps each account in one partition, with the items "balance" and "history/STAMP". */
final class Wallet {
  /** No other payment has its id. */
  record Payment(String id, String payer, String payee, long amount) {}

  private final Client client;

  Wallet(Client client) {
    this.client = client;
  }

  CompletableFuture<Result> openAccounts(String requestId, List<String> accounts, long balance) {
    Transaction transaction = new Transaction();
    for (String account : accounts) {
      Key key = Key.of(account, "balance");
      transaction.checkAbsent(key).put(key, Value.of(balance));
    }
    return settleRequest(requestId, transaction);
  }

  /** The result is Rejected if the payer lacks funds or the payee does not exist. */
  CompletableFuture<Result> transferMoney(Payment payment) {
    if (payment.amount <= 0)
      throw new IllegalArgumentException("amount is " + payment.amount + "; it must be positive");
    Transaction transaction = new Transaction();
    transaction.add(Key.of(payment.payer, "balance"), -payment.amount, AddOption.min(0))
        .add(Key.of(payment.payee, "balance"), payment.amount, AddOption.mustExist())
        .putStamped(Key.of(payment.payer, "history/"), Value.of(payment.amount + " to " + payment.payee));
    return settleRequest(payment.id, transaction);
  }

  /** Returns the balances at one point in time, by index in {@code accounts}. */
  Map<Integer, Value> getBalances(List<String> accounts) {
    Transaction transaction = new Transaction();
    for (String account : accounts) transaction.get(Key.of(account, "balance"));
    Result result = client.readSnapshot(transaction, new SnapshotOptions().setFresh(true)).join();
    return result.requireSnapshot().values();
  }

  /** Repeats the transaction while its outcome is unknown. The id makes it apply at most once. */
  private CompletableFuture<Result> settleRequest(String requestId, Transaction transaction) {
    return client.execute(transaction, new RequestOptions().setRequestId(requestId)).thenCompose(result -> {
      if (!(result instanceof Result.Unknown unknown))
        return CompletableFuture.completedFuture(result);
      var delay = new CompletableFuture<Void>();
      delay.completeOnTimeout(null, unknown.retryAfter().toMillis() + 100, TimeUnit.MILLISECONDS);
      return delay.thenCompose(ignored -> settleRequest(requestId, transaction));
    });
  }
}
