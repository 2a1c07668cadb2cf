import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import tideline.client.AddOption;
import tideline.client.Expression;
import tideline.client.Key;
import tideline.client.Operand;
import tideline.client.Range;
import tideline.client.Read;
import tideline.client.Row;
import tideline.client.Transaction;
import tideline.client.Value;

/** Makes the builder calls that a command describes. */
final class TransactionParser {
  private final Transaction transaction = new Transaction();
  private final List<Read> reads = new ArrayList<>();

  static Transaction parseTransaction(JsonObject command) {
    TransactionParser parser = new TransactionParser();
    for (JsonObject operation : getObjects(command, "operations")) {
      parser.addOperation(operation);
      if (operation.has("guard"))
        parser.transaction.onlyIf(parser.parseExpression(operation.get("guard")));
    }
    return parser.transaction;
  }

  static ByteString getBytes(JsonObject object, String name) {
    return ByteString.copyFrom(HexFormat.of().parseHex(object.get(name).getAsString()));
  }

  private static List<JsonObject> getObjects(JsonObject object, String name) {
    return object.getAsJsonArray(name).asList().stream().map(JsonElement::getAsJsonObject).toList();
  }

  private Operand parseOperand(JsonElement element) {
    JsonObject operand = element.getAsJsonObject();
    switch (operand.get("kind").getAsString()) {
      case "integer":
        return Value.of(operand.get("text").getAsLong());
      case "bytes":
        return Value.of(getBytes(operand, "text"));
      default:
        return parseExpression(operand);
    }
  }

  private Expression parseExpression(JsonElement element) {
    JsonObject operand = element.getAsJsonObject();
    JsonElement text = operand.get("text");
    List<Expression> operands = getObjects(operand, "operands").stream().map(this::parseExpression).toList();
    switch (operand.get("kind").getAsString()) {
      case "integer":
        return Expression.of(text.getAsLong());
      case "read":
        return reads.get(text.getAsInt());
      case "exists":
        return reads.get(text.getAsInt()).exists();
      case "value_or":
        return reads.get(text.getAsInt()).valueOr(operands.get(0));
      case "now":
        return Expression.getClusterTime();
      case "negate":
        return operands.get(0).negate();
      case "not":
        return operands.get(0).not();
      case "add":
        return operands.get(0).add(operands.get(1));
      case "subtract":
        return operands.get(0).subtract(operands.get(1));
      case "minimum":
        return operands.get(0).min(operands.get(1));
      case "maximum":
        return operands.get(0).max(operands.get(1));
      case "equal":
        return operands.get(0).isEqual(operands.get(1));
      case "not_equal":
        return operands.get(0).isNotEqual(operands.get(1));
      case "less":
        return operands.get(0).isLess(operands.get(1));
      case "less_or_equal":
        return operands.get(0).isLessOrEqual(operands.get(1));
      case "greater":
        return operands.get(0).isGreater(operands.get(1));
      case "greater_or_equal":
        return operands.get(0).isGreaterOrEqual(operands.get(1));
      case "and":
        return operands.get(0).and(operands.get(1));
      case "or":
        return operands.get(0).or(operands.get(1));
      case "select":
        return operands.get(0).select(operands.get(1), operands.get(2));
      default:
        return operands.get(0).multiplyDivide(operands.get(1), operands.get(2));
    }
  }

  private AddOption[] parseAddOptions(JsonObject operation) {
    List<AddOption> options = new ArrayList<>();
    if (operation.get("must_exist").getAsBoolean())
      options.add(AddOption.mustExist());
    Operand min = operation.has("min") ? parseOperand(operation.get("min")) : null;
    if (min instanceof Value bound)
      options.add(AddOption.min(bound.asLong()));
    if (min instanceof Expression bound)
      options.add(AddOption.min(bound));
    Operand max = operation.has("max") ? parseOperand(operation.get("max")) : null;
    if (max instanceof Value bound)
      options.add(AddOption.max(bound.asLong()));
    if (max instanceof Expression bound)
      options.add(AddOption.max(bound));
    return options.toArray(new AddOption[0]);
  }

  private static Range parseRange(JsonObject operation, Key key) {
    Range range = new Range(key.partition(), key.item(), getBytes(operation, "end"), 0, false);
    if (operation.get("is_prefix").getAsBoolean())
      range = Range.ofPrefix(key);
    if (operation.get("reverse").getAsBoolean())
      range = range.withReverseOrder();
    return range.withLimit(operation.get("limit").getAsInt());
  }

  private Row parseRow(JsonObject row) {
    return new Row(getBytes(row, "item"), (Value) parseOperand(row.get("value")));
  }

  private Transaction addOperation(JsonObject operation) {
    Key key = new Key(getBytes(operation, "partition"), getBytes(operation, "item"));
    Operand value = operation.has("value") ? parseOperand(operation.get("value")) : null;
    switch (operation.get("kind").getAsString()) {
      case "get":
        return transaction.get(key);
      case "read":
        reads.add(transaction.read(key));
        return transaction;
      case "scan":
        return transaction.scan(parseRange(operation, key));
      case "put":
        return transaction.put(key, value);
      case "put_stamped":
        return transaction.putStamped(key, value);
      case "delete":
        return transaction.delete(key);
      case "append":
        return transaction.append(key, ((Value) value).asBytes());
      case "add":
        AddOption[] options = parseAddOptions(operation);
        if (value instanceof Value amount)
          return transaction.add(key, amount.asLong(), options);
        return transaction.add(key, (Expression) value, options);
      case "check_equals":
        return transaction.checkEquals(key, value);
      case "check_exists":
        return transaction.checkExists(key);
      case "check_absent":
        return transaction.checkAbsent(key);
      case "check_range":
        List<Row> rows = getObjects(operation, "rows").stream().map(this::parseRow).toList();
        return transaction.checkRange(parseRange(operation, key), rows);
      default:
        return transaction.check(key.partition(), parseExpression(operation.get("value")));
    }
  }
}
