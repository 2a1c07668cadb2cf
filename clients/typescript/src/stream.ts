import { lookup } from "node:dns/promises";
import { isIP, isIPv6 } from "node:net";
import * as grpc from "@grpc/grpc-js";
import { api } from "./api";
import { parseEndpoint } from "./arguments";
import type { Dispatcher } from "./dispatcher";
import type { Connection, Endpoint } from "./endpoints";
import type { TlsOptions } from "./options";
import { decodeBytes, EMPTY_BYTES } from "./result";
import { TlsFiles } from "./tls";

const SERVICE_PATH = "/tideline.v1.Tideline";

/** Opens a channel to the HOST:PORT `name`, at the IP address `address` if there is one. */
export type ChannelFactory = (name: string, address: string | undefined, maxResponseBytes?: number) => grpc.Client;

export function createChannelFactory(tls: TlsOptions | undefined): ChannelFactory {
  const files = tls === undefined ? undefined : new TlsFiles(tls);
  return (name, address, maxResponseBytes = 32 << 20) => {
    const { host = name, port } = parseEndpoint(name) ?? {};
    let target = `dns:${name}`;
    if (address !== undefined) target = isIPv6(address) ? `ipv6:[${address}]:${port}` : `ipv4:${address}:${port}`;
    const serverName = tls?.serverName ?? host;
    const credentials = files?.reloadCredentials(serverName) ?? grpc.credentials.createInsecure();
    return new grpc.Client(target, credentials, {
      "grpc.default_authority": name,
      // This only sets the server name indication, which must not be an IP address.
      "grpc.ssl_target_name_override": isIP(serverName) ? "tideline.invalid" : serverName,
      "grpc.max_receive_message_length": maxResponseBytes,
      // Each stream has a connection of its own, without the reconnection backoff of an earlier one.
      "grpc.use_local_subchannel_pool": 1,
      // Only the dispatcher resends, so that its count of sends is exact.
      "grpc.enable_retries": 0,
      "grpc.enable_http_proxy": 0,
      "grpc.enable_channelz": 0,
      // The default allows 64 KiB of answers per round trip.
      "grpc-node.flow_control_window": 4 << 20,
    });
  };
}

/** One ExecuteStream call on a TCP connection of its own. It passes its events to the dispatcher. */
export class Stream implements Connection {
  #channel: grpc.Client | undefined;
  #describeCall: grpc.ClientUnaryCall | undefined;
  #call: grpc.ClientDuplexStream<Uint8Array, api.AnswerBatch> | undefined;
  #isClosed = false;

  constructor(
    private readonly dispatcher: Dispatcher,
    private readonly endpoint: Endpoint,
    openChannel: ChannelFactory,
  ) {
    this.#connectToNode(openChannel).catch((error: Error) => this.#reportEnd(error));
  }

  isWritable(): boolean {
    return this.#call?.writableLength === 0;
  }

  writeBatch(batch: Uint8Array): void {
    this.#call?.write(batch, () => setImmediate(() => this.dispatcher.sendQueuedRequests(performance.now())));
  }

  close(): void {
    this.#isClosed = true;
    this.#describeCall?.cancel();
    this.#call?.cancel();
    this.#channel?.close();
  }

  async #connectToNode(openChannel: ChannelFactory): Promise<void> {
    const { dispatcher, endpoint } = this;
    const { host = "" } = parseEndpoint(endpoint.name) ?? {};
    const addresses = await lookup(host, { all: true });
    if (this.#isClosed) return;
    dispatcher.endpointSet.assignAddresses(
      endpoint,
      addresses.map(({ address }) => address),
    );
    const { address } = endpoint;
    if (address === undefined) throw new Error(`${host} has fewer addresses than before`);
    const channel = openChannel(endpoint.name, address);
    this.#channel = channel;

    // The stream starts first, so Describe can use another connection only if the stream has ended.
    this.#call = channel.makeBidiStreamRequest<Uint8Array, api.AnswerBatch>(
      `${SERVICE_PATH}/ExecuteStream`,
      decodeBytes,
      api.AnswerBatch.decode,
    );
    this.#call.on("error", (error: Error) => this.#reportEnd(error));
    this.#call.on("end", () => this.#reportEnd(new Error("the stream ended")));
    this.#call.on("data", ({ answers }: api.AnswerBatch) => {
      if (!this.#isClosed) dispatcher.handleAnswers(endpoint, answers as api.Answer[], performance.now());
    });
    const description = await new Promise<api.ClusterDescription>((resolve, reject) => {
      this.#describeCall = channel.makeUnaryRequest(
        `${SERVICE_PATH}/Describe`,
        decodeBytes,
        api.ClusterDescription.decode,
        EMPTY_BYTES,
        (error, response) => (response ? resolve(response) : reject(error)),
      );
    });
    if (this.#isClosed) return;
    dispatcher.endpointSet.acceptDescription(endpoint, description);
    dispatcher.sendQueuedRequests(performance.now());
  }

  #reportEnd({ message, code }: Error & { code?: unknown }): void {
    const isDenied = code === grpc.status.PERMISSION_DENIED || code === grpc.status.UNAUTHENTICATED;
    if (!this.#isClosed) this.dispatcher.handleConnectionEnd(this.endpoint, message, isDenied, performance.now());
  }
}
