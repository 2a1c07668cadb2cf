// Makes random payments until standard input ends, and then checks that each applied exactly once.
import { setTimeout } from "node:timers/promises";
import { Client } from "tideline-client";
import { Wallet } from "./wallet.mjs";

const ACCOUNT_COUNT = 1000;
const OPENING_BALANCE = 1_000_000_000;

const rate = Number(process.argv[2]);
const concurrency = Number(process.argv[3]);
if (!(rate > 0 && concurrency > 0)) throw new Error("usage: main.mjs PAYMENTS_PER_SECOND CONCURRENCY ENDPOINT...");
const client = new Client(process.argv.slice(4), { timeoutMs: 60_000 });
const wallet = new Wallet(client);
const runId = `ts-${Date.now().toString(36)}`;
const accounts = Array.from({ length: ACCOUNT_COUNT }, (_, index) => `virginia/${runId}-${index}`);
const expectedBalances = accounts.map(() => OPENING_BALANCE);
await wallet.openAccounts(runId, accounts, OPENING_BALANCE);

const startTime = performance.now();
let startedCount = 0;
let confirmedCount = 0;

async function makePayments(): Promise<void> {
  while (!process.stdin.readableEnded) {
    const number = ++startedCount;
    const delay = startTime + (1000 * number) / rate - performance.now();
    if (delay > 0) await setTimeout(delay);
    const payer = number % ACCOUNT_COUNT;
    const payee = Math.floor(Math.random() * ACCOUNT_COUNT);
    const amount = 1 + (number % 97);
    await wallet.transferMoney({ id: `${runId}-${number}`, payer: accounts[payer], payee: accounts[payee], amount });
    expectedBalances[payer] -= amount;
    expectedBalances[payee] += amount;
    confirmedCount++;
  }
}

process.stdin.resume();
const progressTimer = setInterval(() => console.log(`confirmed ${confirmedCount}`), 100);
await Promise.all(Array.from({ length: concurrency }, makePayments));
clearInterval(progressTimer);

const balances = await wallet.getBalances(accounts);
for (const [index, expected] of expectedBalances.entries()) {
  if (balances[index] !== BigInt(expected)) {
    throw new Error(`${accounts[index]} has the balance ${balances[index]}, expected ${expected}`);
  }
}
console.log("each payment applied once");
client.close();
