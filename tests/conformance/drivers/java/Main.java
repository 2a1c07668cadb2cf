import com.google.gson.Gson;
import com.google.gson.GsonBuilder;
import com.google.gson.JsonObject;
import com.google.gson.JsonSerializer;
import com.google.protobuf.ByteString;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import tideline.client.Client;
import tideline.client.ClientOptions;
import tideline.client.FailedException;
import tideline.client.RequestOptions;
import tideline.client.Result;
import tideline.client.Row;
import tideline.client.Snapshot;
import tideline.client.SnapshotOptions;
import tideline.client.Value;
import tideline.v1.IdScope;

/** The driver of the Java library. ../../driver.py describes its input and output. */
public final class Main {
  private static final Gson GSON =
      new GsonBuilder()
          .registerTypeHierarchyAdapter(ByteString.class, makeSerializer(Main::encodeBytes))
          .registerTypeHierarchyAdapter(Value.class, makeSerializer(Main::encodeValue))
          .registerTypeHierarchyAdapter(Result.class, makeSerializer(Main::encodeResult))
          .registerTypeAdapter(Row.class, makeSerializer((Row row) -> List.of(row.item(), row.value())))
          .registerTypeAdapter(Duration.class, makeSerializer(Duration::toMillis))
          .create();
  private static final Map<String, String> IRREGULAR_NAMES = Map.of("SnapshotRead", "snapshot", "isDuplicate",
      "duplicate", "retryAfter", "retry_after_ms", "storedResult", "stored", "hasExpiredResults", "results_expired");

  private static Client client;

  private Main() {}

  public static void main(String[] arguments) {
    new BufferedReader(new InputStreamReader(System.in)).lines().forEach(line -> {
      JsonObject command = GSON.fromJson(line, JsonObject.class);
      try {
        runCommand(command).thenAccept(result -> printEvent(command, "final", result));
      } catch (FailedException exception) {
        printEvent(command, "final", exception.getResult());
      } catch (IOException | RuntimeException exception) {
        printEvent(command, "final", Map.of("outcome", "error", "message", exception.toString()));
      }
    });
  }

  private static <T> JsonSerializer<T> makeSerializer(Function<T, Object> encoder) {
    return (source, type, context) -> context.serialize(encoder.apply(source));
  }

  private static String encodeBytes(ByteString bytes) {
    return HexFormat.of().formatHex(bytes.toByteArray());
  }

  private static String encodeValue(Value value) {
    if (value instanceof Value.Absent)
      return "absent";
    return value instanceof Value.Int ? "integer:" + value.asLong() : "bytes:" + encodeBytes(value.asBytes());
  }

  private static String encodeName(String name) {
    return IRREGULAR_NAMES.getOrDefault(name, name.replaceAll("(.)([A-Z])", "$1_$2").toLowerCase(Locale.ROOT));
  }

  private static Object encodeResult(Result result) {
    Map<String, Object> encoded = new HashMap<>();
    encoded.put("outcome", encodeName(result.getClass().getSimpleName()));
    for (var component : result.getClass().getRecordComponents()) {
      try {
        Object value = component.getAccessor().invoke(result);
        if (value instanceof Optional<?> optional)
          value = optional.orElse(null);
        encoded.put(encodeName(component.getName()), value);
      } catch (ReflectiveOperationException exception) {
        throw new IllegalStateException(exception);
      }
    }
    return encoded;
  }

  private static void printEvent(JsonObject command, String event, Object result) {
    System.out.println(GSON.toJson(Map.of("id", command.get("id"), "event", event, "result", result)));
  }

  private static Duration getDuration(JsonObject command, String name) {
    return Duration.ofMillis(command.get(name).getAsLong());
  }

  private static Client createClient(JsonObject command) throws IOException {
    ClientOptions options = new ClientOptions()
                                .setClusterId(command.get("cluster_id").getAsString())
                                .setTimeout(getDuration(command, "timeout_ms"))
                                .setFailoverTimeout(getDuration(command, "failover_timeout_ms"))
                                .setDiscoverNodes(command.get("discover_nodes").getAsBoolean())
                                .setResendBudget(command.get("resend_budget").getAsInt());
    String[] tls = GSON.fromJson(command.get("tls"), String[].class);
    if (tls != null)
      options.setTls(Path.of(tls[0]), Path.of(tls[1]), Path.of(tls[2])).setServerName(tls[3]);
    return new Client(List.of(GSON.fromJson(command.get("endpoints"), String[].class)), options);
  }

  private static RequestOptions parseRequestOptions(JsonObject command) {
    RequestOptions options = new RequestOptions();
    if (command.has("request_id"))
      options.setRequestId(TransactionParser.getBytes(command, "request_id"));
    if (command.has("id_partition")) {
      options.setIdPartition(TransactionParser.getBytes(command, "id_partition"));
    }
    if (command.has("request_time_ms"))
      options.setRequestTime(Instant.ofEpochMilli(command.get("request_time_ms").getAsLong()));
    if (command.get("is_scoped").getAsBoolean())
      options.setIdScope(IdScope.ID_SCOPE_PARTITION);
    if (command.has("token"))
      options.setToken(TransactionParser.getBytes(command, "token"));
    if (command.get("provisional").getAsBoolean()) {
      options.setProvisionalListener(result -> printEvent(command, "provisional", result));
      options.setRollbackListener(() -> printEvent(command, "rollback", Map.of()));
    }
    return options;
  }

  private static Object readPinned(JsonObject command) {
    var filter = new Snapshot.Filter(
        TransactionParser.getBytes(command, "partition"), Optional.of(TransactionParser.getBytes(command, "item")));
    try (Snapshot snapshot = client.pinSnapshot().join()) {
      Snapshot.Sum sum = snapshot.sumIntegers(filter);
      List<Object> partitions = new ArrayList<>();
      snapshot.visitPartitions(filter, partitions::add);
      List<Object> rows = new ArrayList<>();
      snapshot.visitRows(filter, (key, value) -> rows.add(List.of(key.partition(), key.item(), value)));
      return Map.of("outcome", "snapshot", "partitions", partitions, "pinned_rows", rows, "sum",
          List.of(sum.total().toString(), sum.integerCount(), sum.bytesCount()));
    }
  }

  private static CompletableFuture<?> runCommand(JsonObject command) throws IOException {
    switch (command.get("command").getAsString()) {
      case "execute":
        return client.execute(TransactionParser.parseTransaction(command), parseRequestOptions(command));
      case "look_up":
        return client.lookUp(
            TransactionParser.getBytes(command, "partition"), TransactionParser.getBytes(command, "request_id"));
      case "read_snapshot":
        var options = new SnapshotOptions()
                          .setFresh(command.get("fresh").getAsBoolean())
                          .setToken(TransactionParser.getBytes(command, "token"));
        Duration maxStaleness = getDuration(command, "max_staleness_ms");
        if (!maxStaleness.isZero())
          options.setMaxStaleness(maxStaleness);
        return client.readSnapshot(TransactionParser.parseTransaction(command), options);
      case "read_feed":
        return CompletableFuture.completedFuture(FeedCommand.readFeed(client, command));
      case "read_pinned":
        return CompletableFuture.completedFuture(readPinned(command));
      case "connect":
        client = createClient(command);
        break;
      default:
        if (client != null)
          client.close();
    }
    return CompletableFuture.completedFuture(Map.of("outcome", "ok"));
  }
}
