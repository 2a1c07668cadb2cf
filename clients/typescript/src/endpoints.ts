// Times are in milliseconds. Infinity as the start of a condition means that the condition does not hold.
import Long from "long";
import { api } from "./api";
import { parseEndpoint } from "./arguments";
import type { Request } from "./request";
import { Transaction } from "./transaction";

const LOOK_UPS_PER_PROBE = 4;
const MAX_DISCOVERED_NODES_PER_SITE = 2;
/** A preferred endpoint gets the requests back after it has been healthy for this many failover timeouts. */
const RETURN_TIMEOUTS = 2;
/** Connections that only probes have used, and the timer of a client without requests, last for this many. */
export const IDLE_TIMEOUTS = 5;

/** One stream to a node. */
export interface Connection {
  isWritable(): boolean;
  /** Buffers an encoded ExecuteBatch, also if the connection is not writable. */
  writeBatch(batch: Uint8Array): void;
  /** Ends the stream, which then reports no further event. */
  close(): void;
}

/** What the change feed needs to find an archiver. The current node is first. */
export interface FeedTargets {
  clusterId: string | undefined;
  nodes: Endpoint[];
}

/** The tag of a request is even. That of a probe is odd, and holds the time at which it was sent. */
export function isProbeTag(tag: number): boolean {
  return tag % 2 === 1;
}

/** What the answers on one connection have shown. */
class Health {
  /** The node has shown the expected cluster id. */
  isOpen = false;
  /** Since when a confirmation, the confirmation of a probe, and any message are due. */
  unconfirmedSince = Infinity;
  probedSince = Infinity;
  silentSince = Infinity;
  /** Only then is silence not due to the client's own backlog. */
  awaitsSecondConnection = false;
  slowSince = Infinity;
  healthySince = Infinity;
  confirmationTime = -Infinity;
  nextProbeTime = -Infinity;
  /** When the last confirmed probe was sent. */
  confirmedProbeTime = -Infinity;
  /** A moving average. */
  probeLatency = 0;

  getProbeDelay(now: number): number {
    return Math.max(this.probeLatency, now - this.probedSince);
  }

  expectAnswer(now: number): void {
    this.unconfirmedSince = Math.min(this.unconfirmedSince, now);
    this.silentSince = Math.min(this.silentSince, now);
  }

  /** Returns for how long a confirmation has been due. Silence may count twice. */
  getStallDuration(now: number): number {
    return Math.max(now - this.unconfirmedSince, this.awaitsSecondConnection ? 2 * (now - this.silentSince) : 0);
  }
}

/** One address of a name. */
export class Endpoint {
  /** The IP address that the name last resolved to. */
  address: string | undefined;
  connection: Connection | undefined;
  health = new Health();
  /** The requests that await their final answer, by tag. */
  readonly sends = new Map<number, Request>();
  /** Why a connection has ended since the last confirmation. */
  failure: string | undefined;
  nextConnectTime = -Infinity;

  /** `name` is HOST:PORT, from a ClusterDescription if `isDiscovered`, and otherwise from the caller. */
  constructor(
    readonly name: string,
    readonly isDiscovered: boolean,
  ) {}

  writeBatch(batch: Uint8Array, now: number): void {
    this.health.expectAnswer(now);
    this.connection?.writeBatch(batch);
  }

  describeState(): string {
    if (this.failure !== undefined) return `${this.name}: ${this.failure}`;
    return `${this.name} ${this.health.isOpen ? "is connected" : "has not accepted the connection"}`;
  }
}

/** Chooses the endpoint that gets the requests (docs/internals/clients.md). It is a state machine without I/O. */
export class EndpointSet {
  /** In order of preference. */
  endpoints: Endpoint[];
  current: Endpoint;
  /** Another connection to the current node, which tells a slow node from a backlog of this client's own requests. */
  secondConnection = new Endpoint("", false);
  /** All endpoints are probed until this time. */
  #probeAllUntil = -Infinity;
  readonly #probeInterval: number;

  constructor(
    names: readonly string[],
    private clusterId: string | undefined,
    readonly failoverTimeout: number,
    private readonly openConnection: (endpoint: Endpoint) => Connection,
    private readonly discoverNodes = true,
  ) {
    this.endpoints = [...new Set(names)].map((name) => new Endpoint(name, false));
    if (this.endpoints[0] === undefined) throw new RangeError("endpoints is empty");
    this.current = this.endpoints[0];
    this.#probeInterval = failoverTimeout / 3;
  }

  /** Gives each address of a name an endpoint. An endpoint that is left over has no address. */
  assignAddresses({ name, isDiscovered }: Endpoint, addresses: string[]): void {
    const siblings = this.endpoints.filter((endpoint) => endpoint.name === name);
    const firstIndex = this.endpoints.findIndex((endpoint) => endpoint.name === name);
    for (const sibling of siblings) sibling.address = addresses.find((address) => address === sibling.address);
    for (const address of addresses) {
      if (siblings.some((sibling) => sibling.address === address)) continue;
      let unassigned = siblings.find((sibling) => sibling.address === undefined);
      if (unassigned === undefined) {
        unassigned = new Endpoint(name, isDiscovered);
        this.endpoints.splice(firstIndex + siblings.length, 0, unassigned);
        siblings.push(unassigned);
      }
      unassigned.address = address;
    }
  }

  /** Opens `endpoint`, and adopts its node's list of the other nodes. Throws if the node is of another cluster. */
  acceptDescription(endpoint: Endpoint, { clusterId, apiVersion, version, nodes }: api.ClusterDescription): void {
    if (clusterId === "" || apiVersion < 1) {
      throw new Error(`the node has version "${version}"; this library needs 0.3.0 or later`);
    }
    this.clusterId ??= clusterId;
    if (clusterId !== this.clusterId)
      throw new Error(`the node belongs to cluster ${clusterId}, not ${this.clusterId}`);
    endpoint.health.isOpen = true;
    if (!this.discoverNodes) return;
    const names = new Set<string>();
    const nodeCounts = new Map<string, number>();
    for (const { site, clientAddress } of nodes as api.ClusterDescription.Node[]) {
      const nodeCount = (nodeCounts.get(site) ?? 0) + 1;
      nodeCounts.set(site, nodeCount);
      if (nodeCount <= MAX_DISCOVERED_NODES_PER_SITE && parseEndpoint(clientAddress)) names.add(clientAddress);
    }
    this.endpoints = this.endpoints.filter(
      (other) => !other.isDiscovered || names.has(other.name) || other.connection || other === this.current,
    );
    for (const { name } of this.endpoints) names.delete(name);
    for (const name of names) this.endpoints.push(new Endpoint(name, true));
  }

  /** Requires that `endpoint` has no sends. */
  closeConnection(endpoint: Endpoint, failure: string | undefined, now: number): void {
    endpoint.connection?.close();
    endpoint.connection = undefined;
    endpoint.health = new Health();
    endpoint.failure = failure;
    endpoint.nextConnectTime = now + Math.min(this.failoverTimeout, 1000) / 4;
  }

  /** Takes an answer that the node can only have given while it reaches the cluster. */
  recordConfirmation(endpoint: Endpoint, tag: number, request: Request | undefined, now: number): void {
    const { health } = endpoint;
    endpoint.failure = undefined;
    health.unconfirmedSince = Infinity;
    health.confirmationTime = now;
    const sendTime = request?.sendTime ?? (tag - 1) / 2;
    if (request !== undefined) {
      if (now - sendTime >= this.#probeInterval) this.#probeAll(now);
    } else if (sendTime > health.confirmedProbeTime) {
      if (sendTime - health.confirmedProbeTime > this.failoverTimeout) health.probeLatency = now - sendTime;
      health.probeLatency = (health.probeLatency + now - sendTime) / 2;
      health.confirmedProbeTime = sendTime;
      health.probedSince = Infinity;
    }
  }

  /** Returns a healthy endpoint other than the current one. Successive values of `attempt` select each in turn. */
  findAlternative(attempt: number, now: number): Endpoint | undefined {
    this.#probeAll(now);
    const others = this.endpoints.filter((other) => other !== this.current && other.health.healthySince <= now);
    return others[attempt % others.length];
  }

  /** It also starts a check of the endpoints, so that a later call names a working one first. */
  listFeedTargets(now: number): FeedTargets {
    // Without an id, a node of another cluster could answer first.
    if (this.clusterId !== undefined) this.#probeAll(now);
    return { clusterId: this.clusterId, nodes: [this.current, ...this.endpoints] };
  }

  /** Chooses the current endpoint, and opens, probes and closes connections. */
  updateConnections(now: number, isIdle: boolean): void {
    this.#updateHealth(now);
    const current = this.#chooseEndpoint(now) ?? this.current;
    this.current = current;
    if (current.failure !== undefined || now - current.health.unconfirmedSince >= this.#probeInterval)
      this.#probeAll(now);
    let isPreferred = current !== this.endpoints[0];
    for (const endpoint of this.endpoints) {
      const needsProbe = !isIdle && (isPreferred || now < this.#probeAllUntil);
      const isUnused = isIdle || (!isPreferred && now - this.#probeAllUntil >= IDLE_TIMEOUTS * this.failoverTimeout);
      if (endpoint.connection === undefined) {
        if ((needsProbe || (endpoint === current && !isIdle)) && now >= endpoint.nextConnectTime) {
          endpoint.connection = this.openConnection(endpoint);
          endpoint.health.expectAnswer(now);
        }
      } else if (isUnused && endpoint !== current && endpoint.sends.size === 0) {
        this.closeConnection(endpoint, endpoint.failure, now);
      } else if (needsProbe && endpoint.health.isOpen && now >= endpoint.health.nextProbeTime) {
        this.#sendProbe(endpoint, now);
      }
      isPreferred &&= endpoint !== current;
    }
    this.#updateSecondConnection(now, !isIdle && now < this.#probeAllUntil);
  }

  #updateSecondConnection(now: number, isProbing: boolean): void {
    const { current, secondConnection: second } = this;
    if (second.connection === undefined) {
      const { isOpen, silentSince, slowSince } = current.health;
      const suspectTime = Math.min(slowSince, isOpen ? silentSince + this.#probeInterval : Infinity);
      if (!isProbing || now < Math.max(suspectTime, second.nextConnectTime)) return;
      this.secondConnection = new Endpoint(current.name, current.isDiscovered);
      this.secondConnection.address = current.address;
      this.secondConnection.connection = this.openConnection(this.secondConnection);
    } else if (!isProbing || second.name !== current.name || second.address !== current.address) {
      this.closeConnection(second, undefined, now);
    } else if (second.health.isOpen && now >= second.health.nextProbeTime) {
      this.#sendProbe(second, now);
    }
  }

  #probeAll(now: number): void {
    this.#probeAllUntil = now + this.failoverTimeout;
  }

  #hasFailed({ failure, health }: Endpoint, now: number): boolean {
    const duration = Math.max(health.getStallDuration(now), now - health.slowSince);
    return failure !== undefined || duration >= this.failoverTimeout;
  }

  #updateHealth(now: number): void {
    const isConfirming = (health: Health) =>
      Math.max(now - health.confirmationTime, health.getStallDuration(now)) < this.failoverTimeout;
    let minDelay = Infinity;
    for (const { health } of this.endpoints) {
      if (isConfirming(health) && health.confirmedProbeTime > -Infinity)
        minDelay = Math.min(minDelay, health.getProbeDelay(now));
    }
    const maxDelay = 2 * minDelay + this.failoverTimeout / 5;
    const second = this.secondConnection.health;
    this.current.health.awaitsSecondConnection = this.secondConnection.connection !== undefined && !second.isOpen;
    const hasOwnBacklog = isConfirming(second) && second.getProbeDelay(now) <= maxDelay;
    for (const { health } of this.endpoints) {
      const isSlow = health.getProbeDelay(now) > maxDelay && !(health === this.current.health && hasOwnBacklog);
      health.slowSince = isSlow ? Math.min(health.slowSince, now) : Infinity;
      health.healthySince = !isSlow && isConfirming(health) ? Math.min(health.healthySince, now) : Infinity;
    }
  }

  #chooseEndpoint(now: number): Endpoint | undefined {
    const { endpoints, current } = this;
    if (!this.#hasFailed(current, now)) {
      const returnTime = now - RETURN_TIMEOUTS * this.failoverTimeout;
      return endpoints.find((endpoint) => endpoint === current || endpoint.health.healthySince <= returnTime);
    }
    const healthy = endpoints.find(({ health }) => health.healthySince <= now);
    if (healthy !== undefined || current.health.isOpen) return healthy;
    // The current endpoint can take no request, so one that has confirmed nothing is tried at once.
    return endpoints.find((other) => !this.#hasFailed(other, now)) ?? endpoints.find(({ health }) => health.isOpen);
  }

  #sendProbe(endpoint: Endpoint, now: number): void {
    // All endpoints look up the same partitions in one interval, so that their latencies are comparable.
    const round = Math.floor(now / this.#probeInterval);
    const transactions = Array.from({ length: LOOK_UPS_PER_PROBE }, (_, index) => {
      const lookUp = new Transaction().addOperation(api.Operation.Kind.LOOK_UP, `probe-${round}-${index}`, "probe");
      return { operations: lookUp.operations, tag: Long.fromNumber(2 * Math.floor(now) + 1), finalOnly: true };
    });
    endpoint.health.nextProbeTime = now + this.#probeInterval;
    endpoint.health.probedSince = Math.min(endpoint.health.probedSince, now);
    endpoint.writeBatch(api.ExecuteBatch.encode({ transactions }).finish(), now);
  }
}
