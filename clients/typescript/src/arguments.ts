// Checks the caller's arguments, which JavaScript programs pass without a type check.
import Long from "long";

/** A string stands for its UTF-8 encoding. */
export type Bytes = string | Uint8Array;
/** A signed 64-bit integer. A number must be a safe integer. */
export type Integer = bigint | number;

/** Longer durations are shortened to this, which fits the API's 32-bit fields. */
const MAX_DURATION_MS = 30 * 86_400_000;

/** Returns a copy of the argument `name`. */
export function convertBytes(name: string, bytes: Bytes): Buffer {
  if (bytes instanceof Uint8Array) return Buffer.from(bytes);
  if (typeof bytes !== "string") throw new TypeError(`${name} is ${typeof bytes}; expected a string or a Uint8Array`);
  // All unpaired surrogates have one encoding, so two keys or request ids would become equal.
  if (/\p{Surrogate}/u.test(bytes)) throw new RangeError(`${name} has an unpaired surrogate`);
  return Buffer.from(bytes);
}

export function convertNonEmptyBytes(name: string, bytes: Bytes): Buffer {
  const converted = convertBytes(name, bytes);
  if (converted.length === 0) throw new RangeError(`${name} is empty`);
  return converted;
}

export function convertInteger(name: string, integer: Integer): Long {
  if (typeof integer === "number") {
    if (Number.isSafeInteger(integer)) return Long.fromNumber(integer);
    throw new RangeError(`${name} is ${integer}; expected a safe integer or a bigint`);
  }
  if (typeof integer !== "bigint") throw new TypeError(`${name} is ${typeof integer}; expected a bigint or a number`);
  if (BigInt.asIntN(64, integer) !== integer) throw new RangeError(`${name} is ${integer}, which exceeds 64 bits`);
  return new Long(Number(BigInt.asIntN(32, integer)), Number(integer >> 32n));
}

/** Returns microseconds since 1970. */
export function convertTime(name: string, time: Date): Long {
  if (!(time instanceof Date)) throw new TypeError(`${name} is ${time}; expected a Date`);
  if (!(time.getTime() > 0)) throw new RangeError(`${name} is ${time}; it must be after 1970`);
  return Long.fromNumber(time.getTime(), true).multiply(1000);
}

export function convertDuration(name: string, milliseconds: number): number {
  if (!(milliseconds > 0)) throw new RangeError(`${name} is ${milliseconds}; it must be positive`);
  return Math.min(milliseconds, MAX_DURATION_MS);
}

/** The result of `typeof` for each option, or "any" if its conversion checks it. */
export type OptionTypes<Options> = Record<
  keyof Options,
  "any" | "boolean" | "function" | "number" | "object" | "string"
>;

export function checkOptions<Options extends object>(options: Options, types: OptionTypes<Options>): void {
  if (typeof options !== "object" || options === null) throw new TypeError(`options is ${options}; expected an object`);
  for (const name in options) {
    if (!Object.hasOwn(types, name)) {
      throw new TypeError(`unknown option "${name}"; expected one of: ${Object.keys(types).join(", ")}`);
    }
    const type = typeof options[name];
    if (types[name] !== "any" && type !== "undefined" && type !== types[name]) {
      throw new TypeError(`option ${name} is ${type}; expected ${types[name]}`);
    }
  }
}

/** Returns undefined unless `name` is HOST:PORT. */
export function parseEndpoint(name: string): { host: string; port: number } | undefined {
  const match = /^(?:\[([^\]]+)\]|([^:\s/]+)):(\d+)$/.exec(name);
  const host = match?.[1] ?? match?.[2];
  const port = Number(match?.[3]);
  return host !== undefined && port > 0 && port <= 0xffff ? { host, port } : undefined;
}
