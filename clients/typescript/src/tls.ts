import { X509Certificate } from "node:crypto";
import { readFileSync } from "node:fs";
import { resolve } from "node:path";
import { checkServerIdentity, createSecureContext, type PeerCertificate, type SecureContext } from "node:tls";
import * as grpc from "@grpc/grpc-js";
import { checkOptions } from "./arguments";
import { TLS_OPTION_TYPES, type TlsOptions } from "./options";

interface TlsState {
  context: SecureContext;
  revokedSerials: Set<bigint>;
}

interface Authority {
  content: Buffer;
  revokedSerials: Set<bigint>;
}

/** Such a line could mean any server. */
class RevocationSyntaxError extends Error {}

function parseRevokedSerial(line: string): bigint {
  const digits = /^revoked_serial=([0-9A-Fa-f]+)$/.exec(line.replace(/\s/g, ""))?.[1];
  if (digits === undefined) {
    throw new RevocationSyntaxError(`caFile has ${JSON.stringify(line)}; expected revoked_serial=HEX`);
  }
  return BigInt(`0x${digits}`);
}

/** The TLS files of a client, which it reads again for each connection. @internal */
export class TlsFiles {
  readonly #paths: Record<"caFile" | "certificateFile" | "keyFile", string>;
  #state: TlsState;

  constructor(tls: TlsOptions) {
    checkOptions(tls, TLS_OPTION_TYPES);
    const { caFile, certificateFile, keyFile } = tls;
    try {
      this.#paths = { caFile: resolve(caFile), certificateFile: resolve(certificateFile), keyFile: resolve(keyFile) };
      this.#state = this.#loadState(this.#readAuthority());
    } catch (cause) {
      throw new Error(`cannot load ${JSON.stringify({ caFile, certificateFile, keyFile })}: ${cause}`, { cause });
    }
  }

  reloadCredentials(serverName: string): grpc.ChannelCredentials {
    try {
      const authority = this.#readAuthority();
      // They also apply to the previous context, which stays in use if #loadState throws.
      for (const serial of authority.revokedSerials) this.#state.revokedSerials.add(serial);
      this.#state = this.#loadState(authority);
    } catch (error) {
      if (error instanceof RevocationSyntaxError) {
        return grpc.credentials.createFromSecureContext(this.#state.context, { checkServerIdentity: () => error });
      }
      // The files are unusable in the middle of a renewal.
    }
    const { context, revokedSerials } = this.#state;
    const checkCertificate = (_: string, certificate: PeerCertificate) =>
      revokedSerials.has(BigInt(`0x${certificate.serialNumber.replace("-", "")}`))
        ? new Error(`the server's certificate ${certificate.serialNumber} is revoked`)
        : checkServerIdentity(serverName, certificate);
    return grpc.credentials.createFromSecureContext(context, { checkServerIdentity: checkCertificate });
  }

  #readAuthority(): Authority {
    const content = readFileSync(this.#paths.caFile);
    const lines = content.toString().match(/.*revoked_.*/g);
    return { content, revokedSerials: new Set(lines?.map(parseRevokedSerial)) };
  }

  #loadState({ content, revokedSerials }: Authority): TlsState {
    const { certificateFile, keyFile } = this.#paths;
    // Node.js would ignore a file without a certificate. This throws for one.
    new X509Certificate(content);
    return {
      context: createSecureContext({ ca: content, key: readFileSync(keyFile), cert: readFileSync(certificateFile) }),
      revokedSerials,
    };
  }
}
