"""Makes random payments until standard input ends, and then checks that each applied exactly once."""

import argparse
import asyncio
import itertools
import random
import sys
import time

from tideline import AsyncClient, ClientOptions, Transaction

ACCOUNT_COUNT = 1000
OPENING_BALANCE = 1_000_000_000


class WalletTraffic:
    def __init__(self, client: AsyncClient) -> None:
        self._client = client
        self._run_id = f"py-{time.time_ns() // 1_000_000}"
        self._accounts = [f"virginia/{self._run_id}-{index}" for index in range(ACCOUNT_COUNT)]
        self._expected_balances = dict.fromkeys(self._accounts, OPENING_BALANCE)
        self._confirmed_count = 0

    async def open_accounts(self) -> None:
        transaction = Transaction()
        for account in self._accounts:
            transaction.check_absent(account, "balance").put(account, "balance", OPENING_BALANCE)
        (await self._client.execute(transaction)).require_commit()

    async def make_payments(self, rate: int, concurrency: int) -> None:
        """Print the number of confirmed payments every 100 ms, and return when all payments have ended."""
        input_end = asyncio.create_task(asyncio.to_thread(sys.stdin.read))
        numbers, start_time = itertools.count(1), time.monotonic()

        async def send_payments() -> None:
            while not input_end.done():
                number = next(numbers)
                if (delay := start_time + number / rate - time.monotonic()) > 0:
                    await asyncio.sleep(delay)
                await self._make_payment(number)

        async with asyncio.TaskGroup() as tasks:
            for _ in range(concurrency):
                tasks.create_task(send_payments())
            while not input_end.done():
                print("confirmed", self._confirmed_count, flush=True)
                await asyncio.sleep(0.1)

    async def check_balances(self) -> None:
        transaction = Transaction()
        for account in self._accounts:
            transaction.get(account, "balance")
        balances = (await self._client.execute(transaction)).require_commit().values
        for index, (account, expected) in enumerate(self._expected_balances.items()):
            if balances[index] != expected:
                sys.exit(f"{account} has the balance {balances[index]!r}, expected {expected}")

    async def _make_payment(self, number: int) -> None:
        payer, payee = self._accounts[number % ACCOUNT_COUNT], random.choice(self._accounts)
        amount = 1 + number % 97
        transaction = (
            Transaction()
            .add(payer, "balance", -amount, min=0)
            .add(payee, "balance", amount, must_exist=True)
            .put_stamped(payer, "history/", f"{amount} to {payee}")
        )
        (await self._client.execute(transaction, request_id=f"{self._run_id}-{number}")).require_commit()
        self._expected_balances[payer] -= amount
        self._expected_balances[payee] += amount
        self._confirmed_count += 1


async def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("rate", type=int, help="payments per second")
    parser.add_argument("concurrency", type=int, help="limit on pending payments")
    parser.add_argument("endpoints", nargs="+", help="HOST:PORT of nodes, nearest first")
    options = parser.parse_args()
    if options.rate <= 0 or options.concurrency <= 0:
        parser.error("rate and concurrency must be positive")
    async with AsyncClient(options.endpoints, ClientOptions(timeout=60)) as client:
        traffic = WalletTraffic(client)
        await traffic.open_accounts()
        await traffic.make_payments(options.rate, options.concurrency)
        await traffic.check_balances()
    print("each payment applied once")


if __name__ == "__main__":
    asyncio.run(main())
