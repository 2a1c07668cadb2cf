import com.google.gson.JsonObject;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import tideline.client.Client;
import tideline.client.FeedException;
import tideline.client.Value;
import tideline.v1.FeedChange;
import tideline.v1.FeedRequest;
import tideline.v1.FeedTransaction;

/** The command read_feed. */
final class FeedCommand {
  private FeedCommand() {}

  static Object readFeed(Client client, JsonObject command) {
    FeedRequest request = FeedRequest.newBuilder()
                              .setCursor(TransactionParser.getBytes(command, "cursor"))
                              .setFromOldest(command.get("from_oldest").getAsBoolean())
                              .setEndCursor(TransactionParser.getBytes(command, "end_cursor"))
                              .setUntilPresent(command.get("until_present").getAsBoolean())
                              .setUnordered(command.get("unordered").getAsBoolean())
                              .setPartitionPrefix(TransactionParser.getBytes(command, "partition"))
                              .setConsumerIndex(command.get("consumer_index").getAsInt())
                              .setConsumerCount(command.get("consumer_count").getAsInt())
                              .build();
    List<Object> transactions = new ArrayList<>();
    Map<String, Object> result = new HashMap<>(Map.of("outcome", "ok", "transactions", transactions));
    try {
      client.readFeed(request, batch -> {
        batch.getTransactionsList().forEach(transaction -> transactions.add(encodeTransaction(transaction)));
        result.put("token", batch.getCursor());
        return transactions.size() < command.get("max_count").getAsInt();
      });
    } catch (FeedException exception) {
      result.put("outcome", exception.getKind().name().toLowerCase(Locale.ROOT));
      result.put("message", exception.getMessage());
    } catch (InterruptedException exception) {
      throw new IllegalStateException(exception);
    }
    return result;
  }

  private static Object encodeTransaction(FeedTransaction transaction) {
    return List.of(transaction.getStamp(), transaction.getRequestId(), transaction.getIsPrimary(),
        transaction.getChangesList().stream().map(FeedCommand::encodeChange).toList());
  }

  private static Object encodeChange(FeedChange change) {
    Object effect = new Value.Absent();
    if (change.hasAmount())
      effect = "amount:" + change.getAmount();
    if (change.hasIntegerValue())
      effect = Value.of(change.getIntegerValue());
    if (change.hasBytesValue())
      effect = Value.of(change.getBytesValue());
    return List.of(change.getPartition(), change.getItem(), effect, change.getIsForeign());
  }
}
