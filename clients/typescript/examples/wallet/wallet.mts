import { setTimeout } from "node:timers/promises";
import { type Client, requireSuccess, Transaction, type Value } from "tideline-client";

export interface Payment {
  /** No other payment has this id. */
  id: string;
  payer: string;
  payee: string;
  amount: number;
}

/** Keeps each account in one partition, with the items "balance" and "history/STAMP". */
export class Wallet {
  constructor(private readonly client: Client) {}

  openAccounts(requestId: string, accounts: string[], balance: number): Promise<void> {
    const transaction = new Transaction();
    for (const account of accounts) transaction.checkAbsent(account, "balance").put(account, "balance", balance);
    return this.#settleRequest(requestId, transaction);
  }

  /** Throws FailedError if the payer lacks funds or the payee does not exist. */
  async transferMoney({ id, payer, payee, amount }: Payment): Promise<void> {
    if (!(amount > 0)) throw new RangeError(`amount is ${amount}; it must be positive`);
    const transaction = new Transaction()
      .add(payer, "balance", -amount, { min: 0 })
      .add(payee, "balance", amount, { mustExist: true })
      .putStamped(payer, "history/", `${amount} to ${payee}`);
    await this.#settleRequest(id, transaction);
  }

  /** Returns the balances at one point in time, by index in `accounts`. */
  async getBalances(accounts: string[]): Promise<Record<number, Value>> {
    const transaction = new Transaction();
    for (const account of accounts) transaction.get(account, "balance");
    return requireSuccess(await this.client.readSnapshot(transaction, { fresh: true })).values;
  }

  /** Repeats `transaction` while its outcome is unknown. `requestId` makes it apply at most once. */
  async #settleRequest(requestId: string, transaction: Transaction): Promise<void> {
    let result = await this.client.execute(transaction, { requestId });
    while (result.outcome === "unknown") {
      await setTimeout(result.retryAfterMs + 100);
      result = await this.client.execute(transaction, { requestId });
    }
    requireSuccess(result);
  }
}
