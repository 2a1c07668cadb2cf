// The driver of the TypeScript library. ../../driver.py describes its input and output.
import { createInterface } from "node:readline";
import { Client, Expression, FeedError, Transaction } from "tideline-client";

const OPERATOR_METHODS = {
  minimum: "min",
  maximum: "max",
  equal: "isEqual",
  not_equal: "isNotEqual",
  less: "isLess",
  less_or_equal: "isLessOrEqual",
  greater: "isGreater",
  greater_or_equal: "isGreaterOrEqual",
};

const convertToCamelCase = (name) => name.replace(/_(.)/g, (_, letter) => letter.toUpperCase());
const decodeBytes = (text) => Buffer.from(text, "hex");
const encodeBytes = (bytes) => bytes?.toString("hex");
const mapValues = (object, convert) =>
  Object.fromEntries(Object.entries(object ?? {}).map(([key, value]) => [key, convert(value)]));

/** Returns a string if the bytes are UTF-8, as most programs would pass. */
function decodeText(text) {
  const bytes = decodeBytes(text);
  return bytes.equals(Buffer.from(bytes.toString())) ? bytes.toString() : bytes;
}

function buildOperand({ kind, text, operands }, reads) {
  if (kind === "integer") return Number.isSafeInteger(Number(text)) ? Number(text) : BigInt(text);
  if (kind === "bytes") return decodeText(text);
  if (kind === "now") return Expression.getClusterTime();
  if (kind === "read") return reads[text];
  const children = operands.map((child) => buildOperand(child, reads));
  const receiver = reads[text] ?? Expression.from(children.shift());
  return receiver[OPERATOR_METHODS[kind] ?? convertToCamelCase(kind)](...children);
}

function buildTransaction(operations) {
  const transaction = new Transaction();
  const reads = [];
  for (const operation of operations) {
    const { kind, limit, reverse } = operation;
    const [partition, item, end] = [operation.partition, operation.item, operation.end].map(decodeText);
    const [value, min, max, guard] = ["value", "min", "max", "guard"].map(
      (name) => operation[name] && buildOperand(operation[name], reads),
    );
    const range = { limit, reverse, ...(operation.is_prefix ? { prefix: item } : { start: item, end }) };
    const rows = operation.rows.map((row) => ({ item: decodeText(row.item), value: buildOperand(row.value) }));
    if (kind === "read") reads.push(transaction.read(partition, item));
    else if (kind === "scan") transaction.scan(partition, range);
    else if (kind === "check_range") transaction.checkRange(partition, range, rows);
    else if (kind === "add") transaction.add(partition, item, value, { min, max, mustExist: operation.must_exist });
    else if (kind === "check") transaction.check(partition, value);
    else transaction[convertToCamelCase(kind)](partition, item, value);
    if (guard !== undefined) transaction.onlyIf(guard);
  }
  return transaction;
}

function encodeValue(value) {
  if (value === null) return "absent";
  return typeof value === "bigint" ? `integer:${value}` : `bytes:${encodeBytes(value)}`;
}

function encodeResult(result) {
  return {
    outcome: result.outcome.replace("idConflict", "id_conflict"),
    message: result.message,
    request_id: encodeBytes(result.requestId),
    id_partition: encodeBytes(result.idPartition),
    stamp: encodeBytes(result.stamp),
    token: encodeBytes(result.token),
    duplicate: result.duplicate,
    results_expired: result.resultsExpired,
    values: mapValues(result.values, encodeValue),
    rows: mapValues(result.rows, (rows) => rows.map(({ item, value }) => [encodeBytes(item), encodeValue(value)])),
    reason: result.reason,
    cause: result.cause,
    failed_operation: result.failedOperation,
    retry_after_ms: result.retryAfterMs,
    stored: result.storedResult && encodeResult(result.storedResult),
  };
}

function printEvent({ id }, event, result) {
  console.log(JSON.stringify({ id, event, result }));
}

function createClient(command) {
  const [caFile, certificateFile, keyFile, serverName] = command.tls ?? [];
  return new Client(command.endpoints, {
    tls: command.tls && { caFile, certificateFile, keyFile, serverName: serverName || undefined },
    clusterId: command.cluster_id || undefined,
    timeoutMs: command.timeout_ms,
    failoverTimeoutMs: command.failover_timeout_ms,
    discoverNodes: command.discover_nodes,
    resendBudget: command.resend_budget,
  });
}

function buildExecuteOptions(command) {
  const options = { token: decodeBytes(command.token ?? "") };
  if ("request_id" in command) options.requestId = decodeText(command.request_id);
  if ("id_partition" in command) options.idPartition = decodeText(command.id_partition);
  if ("request_time_ms" in command) options.requestTime = new Date(command.request_time_ms);
  if (command.is_scoped) options.idScope = "partition";
  if (command.provisional) {
    options.onProvisional = (result) => printEvent(command, "provisional", encodeResult(result));
    options.onRollback = () => printEvent(command, "rollback");
  }
  return options;
}

async function readPinned(client, filter) {
  const snapshot = await client.pinSnapshot();
  try {
    const { total, integerCount, bytesCount } = await snapshot.sumItem(filter.item, filter.partitionPrefix);
    const result = {
      outcome: "snapshot",
      sum: [`${total}`, integerCount, bytesCount],
      partitions: [],
      pinned_rows: [],
    };
    for await (const partition of snapshot.iteratePartitions(filter)) result.partitions.push(encodeBytes(partition));
    for await (const { partition, item, value } of snapshot.iterateRows(filter)) {
      result.pinned_rows.push([encodeBytes(partition), encodeBytes(item), encodeValue(value)]);
    }
    return result;
  } finally {
    snapshot.close();
  }
}

function encodeFeedTransaction({ stamp, requestId, isPrimary, changes }) {
  const encodeChange = ({ partition, item, value, amount, isForeign }) => [
    encodeBytes(partition),
    encodeBytes(item),
    amount === undefined ? encodeValue(value) : `amount:${amount}`,
    isForeign,
  ];
  return [encodeBytes(stamp), encodeBytes(requestId), isPrimary, changes.map(encodeChange)];
}

async function readFeed(client, command) {
  const options = {
    cursor: decodeBytes(command.cursor),
    endCursor: decodeBytes(command.end_cursor),
    partitionPrefix: decodeText(command.partition),
  };
  for (const name of ["from_oldest", "until_present", "unordered", "consumer_index", "consumer_count"]) {
    options[convertToCamelCase(name)] = command[name];
  }
  const result = { outcome: "ok", transactions: [] };
  try {
    for await (const { transactions, cursor } of client.readFeed(options)) {
      result.transactions.push(...transactions.map(encodeFeedTransaction));
      result.token = encodeBytes(cursor);
      if (result.transactions.length >= command.max_count) break;
    }
  } catch (error) {
    if (!(error instanceof FeedError)) throw error;
    return { ...result, outcome: error.kind.replace("outOfRange", "out_of_range"), message: error.message };
  }
  return result;
}

let client;

async function runCommand(command) {
  const transaction = buildTransaction(command.operations ?? []);
  switch (command.command) {
    case "execute":
      return encodeResult(await client.execute(transaction, buildExecuteOptions(command)));
    case "look_up":
      return encodeResult(await client.lookUp(decodeText(command.partition), decodeText(command.request_id)));
    case "read_snapshot": {
      const { fresh, token } = command;
      const maxStalenessMs = command.max_staleness_ms || undefined;
      return encodeResult(await client.readSnapshot(transaction, { fresh, token: decodeBytes(token), maxStalenessMs }));
    }
    case "read_feed":
      return readFeed(client, command);
    case "read_pinned":
      return readPinned(client, { partitionPrefix: decodeText(command.partition), item: decodeText(command.item) });
    case "connect":
      client = createClient(command);
      break;
    case "close":
      client?.close();
  }
  return { outcome: "ok" };
}

for await (const line of createInterface({ input: process.stdin })) {
  const command = JSON.parse(line);
  runCommand(command)
    .catch((error) => (error.result ? encodeResult(error.result) : { outcome: "error", message: error.stack }))
    .then((result) => printEvent(command, "final", result));
}
