"""`transact` reports another rejection than it stores, although no key changes.

Input:    a body reads a key, debits an account below its minimum, and credits an absent key on another shard
          with `must_exist`. It runs for many sets of sites, each with its own keys and id. With --control
          the credit has no `must_exist`, so only one write can fail.
Expected: a look-up returns the rejection that the call reported (I2, I10).
Got:      some calls report one reason and store the other. The library sends the commit twice, and returns
          the first rejection, while the node stores the second. Unlike issue 81, this needs no other writer.
"""

import asyncio
import itertools

from harness import IS_CONTROL, SITES, Cluster, describe_result, exit_with_verdict
from tideline import AsyncClient


async def pay_order(client, index, sites):
    order, payer, payee = (f"{site}/{role}{index}" for site, role in zip(sites, ("order", "payer", "payee")))

    async def run_body(transaction):
        await transaction.get(order, "state")
        transaction.add(payer, "balance", -10, min=0)
        transaction.add(payee, "balance", 10, must_exist=not IS_CONTROL)

    reported = await client.transact(run_body, request_id=order, id_partition=order)
    return describe_result(reported), describe_result(await client.look_up(order, order))


async def pay_orders(endpoints):
    async with AsyncClient(endpoints) as client:
        cases = enumerate(list(itertools.product(SITES, repeat=3)) * 8)
        return await asyncio.gather(*(pay_order(client, index, sites) for index, sites in cases))


with Cluster(shards=5, memory="256MiB") as cluster:
    results = asyncio.run(pay_orders(cluster.get_endpoints("virginia-1")))
mismatches = [result for result in results if result[0] != result[1]]
exit_with_verdict(
    bool(mismatches), f"{len(mismatches)} of {len(results)} (reported, stored) differ: {set(mismatches)}"
)
