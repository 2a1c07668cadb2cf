const assert = require("node:assert/strict");
const { test } = require("node:test");
const Long = require("long");
const { api } = require("../dist/api");
const { Dispatcher } = require("../dist/dispatcher");
const { EndpointSet, isProbeTag } = require("../dist/endpoints");
const { Request } = require("../dist/request");
const { Transaction } = require("../dist/transaction");

/** Runs a dispatcher in virtual time. Each node confirms every send after its latency. */
class Simulation {
  now = 0;
  latencies = { "near:1": 70, "far:1": 150 };
  /** A request, but not a probe, blocks its connection for this long. */
  transferTime = 0;
  /** This delays all answers on the connection that gets the requests. */
  backlogDelay = 0;
  /** The connections accept no further batch from the queue. */
  isBlocked = false;
  outcomes = [];
  endpointSet = new EndpointSet(["near:1", "far:1"], undefined, 1000, (endpoint) => this.openConnection(endpoint));
  dispatcher = new Dispatcher(this.endpointSet, 0);

  openConnection(endpoint) {
    const answers = [];
    const writeBatch = (batch) => {
      for (const { tag } of api.ExecuteBatch.decode(batch).transactions) {
        const latency = this.latencies[endpoint.name] + (endpoint === this.endpointSet.current ? this.backlogDelay : 0);
        const time = this.now + latency + (isProbeTag(tag.toNumber()) ? 0 : this.transferTime);
        answers.push({ time, answer: new api.Answer({ tag, outcome: api.Outcome.COMMITTED }) });
      }
    };
    return { answers, writeBatch, isWritable: () => !this.isBlocked, close: () => {} };
  }

  submitWrite() {
    const deposit = new Transaction().add("ann", "balance", 1);
    const request = new Request(deposit, {}, undefined, ({ outcome }) => this.outcomes.push(outcome));
    this.dispatcher.submitRequest(request, 60_000, this.now);
    return request;
  }

  /** Returns the result of the last tick. */
  advanceTime(duration, hasLoad) {
    let needsTick;
    for (const end = this.now + duration; this.now < end; this.now += 10) {
      if (hasLoad) this.submitWrite();
      needsTick = this.dispatcher.handleTick(this.now);
      for (const endpoint of [...this.endpointSet.endpoints, this.endpointSet.secondConnection]) {
        endpoint.health.isOpen = endpoint.connection !== undefined;
        while (endpoint.connection?.answers[0]?.time <= this.now) {
          this.dispatcher.handleAnswers(endpoint, [endpoint.connection.answers.shift().answer], this.now);
        }
      }
    }
    return needsTick;
  }
}

test("the choice of the endpoint follows the latencies", () => {
  const simulation = new Simulation();
  for (const [nearLatency, farLatency, duration, expected] of [
    [70, 150, 3000, "near:1"],
    // The whole cluster is slow.
    [800, 700, 5000, "near:1"],
    [70, 150, 9000, "near:1"],
    [800, 150, 2000, "far:1"],
    [800, 150, 9000, "far:1"],
    [70, 150, 1900, "far:1"],
    [70, 150, 2000, "near:1"],
    [60_000, 150, 1100, "far:1"],
  ]) {
    simulation.latencies = { "near:1": nearLatency, "far:1": farLatency };
    simulation.advanceTime(duration, true);
    assert.equal(simulation.endpointSet.current.name, expected, `at ${simulation.now} ms`);
  }
});

test("the client's own backlog causes no failover", () => {
  const simulation = new Simulation();
  simulation.backlogDelay = 800;
  for (let second = 0; second < 10; second++) {
    simulation.advanceTime(1000, true);
    assert.equal(simulation.endpointSet.current.name, "near:1");
  }
});

test("a transfer longer than the failover timeout finishes", () => {
  const simulation = new Simulation();
  simulation.transferTime = 7000;
  const request = simulation.submitWrite();
  simulation.advanceTime(13_000, false);
  assert.deepEqual([simulation.outcomes, request.sendCount], [["committed"], 3]);
});

test("an idle client needs no ticks and one connection", () => {
  const simulation = new Simulation();
  simulation.latencies["near:1"] = Infinity;
  simulation.advanceTime(2000, true);
  assert.equal(simulation.advanceTime(6000, false), false);
  assert.deepEqual(
    simulation.endpointSet.endpoints.map(({ health }) => health.isOpen),
    [false, true],
  );
});

test("an endpoint keeps its address while the name has it", () => {
  const { endpointSet } = new Simulation();
  endpointSet.assignAddresses(endpointSet.current, ["a", "b", "c"]);
  endpointSet.assignAddresses(endpointSet.current, ["c", "d"]);
  const addresses = endpointSet.endpoints.map(({ name, address = "" }) => `${name}=${address}`);
  assert.deepEqual(addresses, ["near:1=d", "near:1=", "near:1=c", "far:1="]);
});

test("the renewal of a pin passes the backlog", () => {
  const simulation = new Simulation();
  simulation.isBlocked = true;
  const write = simulation.submitWrite();
  const renewal = new Request(new Transaction(), {}, { mode: api.ReadOptions.Mode.PINNED }, () => {});
  simulation.dispatcher.submitRequest(renewal, 60_000, simulation.now);
  simulation.advanceTime(50, false);
  assert.deepEqual([write.sendCount, renewal.sendCount], [0, 1]);
});

test("an overload ends the requests that wait for the stream", () => {
  const simulation = new Simulation();
  const { dispatcher, endpointSet } = simulation;
  simulation.advanceTime(1000, true);
  simulation.transferTime = 60_000;
  for (let count = 0; count < 1000; count++) simulation.submitWrite();
  simulation.advanceTime(10, false);
  simulation.isBlocked = true;
  const queued = simulation.submitWrite();
  const { ABORTED, COMMITTED } = api.Outcome;
  const refusal = { outcome: ABORTED, abortReason: api.AbortReason.OVERLOADED, cause: api.Cause.CAUSE_WORKER_QUEUE };
  for (let tick = 0; tick < 450; tick++) {
    assert.ok(tick >= 300 || !queued.lastFailure);
    for (let count = 0; count < 5; count++) simulation.submitWrite();
    simulation.advanceTime(10, false);
    for (const fields of [{ outcome: COMMITTED }, refusal]) {
      const [tag] = endpointSet.current.sends.keys();
      const answer = new api.Answer({ ...fields, tag: Long.fromNumber(tag) });
      dispatcher.handleAnswers(endpointSet.current, [answer], simulation.now);
    }
  }
  assert.deepEqual([queued.sendCount, queued.lastFailure?.cause], [0, refusal.cause]);
  // Only 450 requests were refused.
  assert.ok(simulation.outcomes.filter((outcome) => outcome === "aborted").length > 2000);
});
