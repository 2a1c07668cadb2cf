const assert = require("node:assert/strict");
const { getEventListeners, once } = require("node:events");
const { createServer } = require("node:net");
const { test } = require("node:test");
const { Client, Expression, FailedError, requireSuccess, Transaction, UnsettledError } = require("../dist");

const deposit = new Transaction().add("ann", "balance", 1);

/** Returns a client of a socket that never answers. */
async function createUnansweredClient(context) {
  const server = createServer((socket) => socket.unref())
    .listen(0, "127.0.0.1")
    .unref();
  await once(server, "listening");
  const client = new Client([`127.0.0.1:${server.address().port}`], { timeoutMs: 60_000 });
  context.after(() => client.close());
  return client;
}

test("an invalid argument throws, and adds no operation", () => {
  const transaction = new Transaction().get("ann", "hold");
  const foreignRead = new Transaction().read("ann", "balance");
  for (const [expected, call] of [
    [/unknown option "minimum"/, () => transaction.add("ann", "balance", -1, { minimum: 0 })],
    [/options is 0/, () => transaction.add("ann", "balance", -1, 0)],
    [/mustExist is string/, () => transaction.add("ann", "balance", 1, { mustExist: "no" })],
    [/amount is 19.99/, () => transaction.add("ann", "balance", 19.99)],
    [/amount is 9007199254740992/, () => transaction.add("ann", "balance", 2 ** 53)],
    [/exceeds 64 bits/, () => transaction.add("ann", "balance", 2n ** 63n)],
    [/amount is string/, () => transaction.add("ann", "balance", "5")],
    [/amount is undefined/, () => transaction.add("ann", "balance")],
    [/value is undefined/, () => transaction.checkEquals("ann", "balance")],
    [/partition is number/, () => transaction.get(7, "balance")],
    [/item has an unpaired surrogate/, () => transaction.get("ann", "😀".slice(1))],
    [/limit is -1/, () => transaction.scan("ann", { limit: -1 })],
    [/cannot have start/, () => transaction.scan("ann", { prefix: "a", start: "b" })],
    [/another transaction/, () => transaction.put("ann", "copy", foreignRead)],
    [/use its methods/, () => transaction.put("ann", "copy", foreignRead + 1)],
    [/the limit is 64/, () => [...Array(7)].reduce((sum) => sum.add(sum), Expression.from(1))],
    [/onlyIf must follow/, () => new Transaction().onlyIf(1)],
  ]) {
    assert.throws(call, expected);
  }
  assert.equal(transaction.length, 1);
});

test("an invalid option of a call is an error", async (context) => {
  const client = await createUnansweredClient(context);
  assert.throws(() => new Client([], { timeout: 5 }), /unknown option "timeout"/);
  await assert.rejects(client.execute(deposit, { request_id: "order-1" }), /unknown option "request_id"/);
  await assert.rejects(client.execute(deposit, "order-1"), /options is order-1/);
  await assert.rejects(client.execute(deposit, { requestId: undefined }), /requestId is undefined/);
  await assert.rejects(client.execute(deposit, { requestId: 10001 }), /requestId is number/);
  await assert.rejects(client.execute(deposit, { requestId: "" }), /requestId is empty/);
  await assert.rejects(client.execute(deposit, { idScope: "PARTITION" }), /idScope is "PARTITION"/);
  await assert.rejects(client.execute(deposit, { timeoutMs: NaN }), /timeoutMs is NaN/);
  await assert.rejects(client.readSnapshot(deposit, { maxStaleness: 5 }), /unknown option "maxStaleness"/);
});

test("a signal and close end a call", async (context) => {
  const client = await createUnansweredClient(context);
  const signal = AbortSignal.timeout(20);
  await assert.rejects(client.execute(deposit, { signal }).then(requireSuccess), FailedError);
  await assert.rejects(client.execute(deposit, { signal, requestId: "order-1" }).then(requireSuccess), UnsettledError);
  assert.deepEqual(getEventListeners(signal, "abort"), []);
  client.close();
  assert.match((await client.execute(deposit)).message, /the client is closed/);
});
